package load

import (
	"ration/client"
	"ration/internal/ingest"
	"ration/internal/schema"
)

// ReadSchema is client.ReadSchema for lookups in any form of CSV, or in Parquet.
func ReadSchema(path string) (*client.Schema, error) { return schema.ReadFile(path, ingest.ReadLookup) }
