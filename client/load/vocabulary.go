package load

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"ration/client"
	"ration/internal/ingest/athena"
	"ration/internal/schema"
	"ration/internal/vocabulary"
)

// SendVocabulary builds the file of a schema's vocabulary from the files that the schema names, uploads it, and makes the schema name it.
// Call it before CreateDataset or UpdateDataset. It does nothing for a schema without a vocabulary.
func SendVocabulary(ctx context.Context, cluster *client.Client, declared *client.Schema) error {
	if declared.Vocabulary == nil {
		return nil
	}
	err := buildVocabulary(ctx, declared, func(name string, piece []byte) error {
		return cluster.UploadVocabularyPiece(ctx, declared.Name, name, piece)
	})
	if err != nil {
		return err
	}
	return cluster.SpreadVocabulary(ctx, declared.Name, declared.Vocabulary)
}

// CheckVocabulary is SendVocabulary for a dry run, and uploads nothing.
func CheckVocabulary(ctx context.Context, declared *client.Schema) error {
	if declared.Vocabulary == nil {
		return nil
	}
	return buildVocabulary(ctx, declared, func(string, []byte) error { return nil })
}

func buildVocabulary(ctx context.Context, declared *client.Schema, send func(name string, piece []byte) error) error {
	v, pieces := declared.Vocabulary, &pieceWriter{send: send}
	counts, lacked, err := athena.Build(ctx, pieces, v.Sources)
	if err == nil {
		err = pieces.flush()
	}
	if err != nil {
		return fmt.Errorf("vocabulary: %w", err)
	}
	v.Pieces, v.Bytes, v.Lacks = pieces.names, pieces.sentBytes, lacked
	v.Concepts, v.Ancestors, v.Relationships = int64(counts[vocabulary.Concept]), int64(counts[vocabulary.Ancestor]), int64(counts[vocabulary.Relationship])
	return nil
}

// pieceWriter sends each piece as soon as it is full, so the whole file is never in memory or on the steward's disk.
type pieceWriter struct {
	send      func(name string, piece []byte) error
	piece     []byte
	names     []string
	sentBytes int64
}

func (w *pieceWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		taken := min(len(rest), schema.PieceBytes-len(w.piece))
		if w.piece, rest = append(w.piece, rest[:taken]...), rest[taken:]; len(w.piece) == schema.PieceBytes {
			if err := w.flush(); err != nil {
				return 0, err
			}
		}
	}
	return len(data), nil
}

func (w *pieceWriter) flush() error {
	if len(w.piece) == 0 {
		return nil
	}
	piece, hash := w.piece, sha256.Sum256(w.piece)
	w.piece, w.names, w.sentBytes = nil, append(w.names, hex.EncodeToString(hash[:])), w.sentBytes+int64(len(piece))
	return w.send(hex.EncodeToString(hash[:]), piece)
}
