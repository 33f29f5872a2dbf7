package apitypes

// NewVault is an order to attach a vault.
type NewVault struct {
	URL    string   `json:"url,omitempty" doc:"file:///FOLDER, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME. An S3 bucket's keys are in each node's configuration or environment."`
	Stores []string `json:"stores,omitempty" doc:"In place of url, three such URLs. Any two of those stores suffice."`
	VaultAllowance
}

// VaultStores is an order to grow a vault of one store to three, to replace one of three, or to refill one that is empty.
type VaultStores struct {
	Stores []string `json:"stores" doc:"The URLs of all three, in any order."`
}

// VaultAllowance says how much of a day's cap may be spent while the vault is out of reach.
type VaultAllowance struct {
	Allowance string `json:"allowance" doc:"none (the default), unlocked, or a fraction of a day's cap such as 0.05. A restore writes off as much."`
}

// Rebuild is an order to fill a vault that has lost files.
type Rebuild struct {
	OnOwnDisk bool `json:"on_own_disk,omitempty" doc:"The vault's folder always was on a node's own disk, so it cannot be a mount point whose storage is away."`
}

// Vault describes a cluster's vault.
type Vault struct {
	URL    string   `json:"url" doc:"That of its only store, or of the first of three."`
	Stores []string `json:"stores,omitempty" doc:"The URLs of all its stores, if it has three."`
	AsOf   uint64   `json:"as_of,omitempty" doc:"In the reply to a change, the catalog's version that last replaced or added a store."`
	VaultAllowance
}

// URLs returns one, or three.
func (v Vault) URLs() []string {
	if len(v.Stores) == 0 {
		return []string{v.URL}
	}
	return v.Stores
}

// DescribeVault takes the URLs of one store, or of three.
func DescribeVault(urls []string, allowance string) Vault {
	described := Vault{VaultAllowance: VaultAllowance{allowance}}
	if len(urls) > 0 {
		described.URL = urls[0]
	}
	if len(urls) > 1 {
		described.Stores = urls
	}
	return described
}

// VaultStatus says how far behind the cluster its vault is.
type VaultStatus struct {
	Vault
	StoreStates   []string `json:"store_states,omitempty" doc:"For each of three stores, the worst that a node says of it: sound, behind, joining, lost, empty or down. Only the first two count towards a majority."`
	OutOfReach    []uint32 `json:"out_of_reach" doc:"The nodes that cannot reach the vault."`
	OutageSeconds float64  `json:"outage_seconds" doc:"The longest time for which one of them has not."`
	LagEntries    uint64   `json:"lag_entries" doc:"Entries of the catalog's and the shards' logs that the vault has yet to get."`
	LagSeconds    float64  `json:"lag_seconds" doc:"The longest time for which one of those logs has waited for it."`
	DelaySeconds  float64  `json:"delay_seconds" doc:"The longest that a node's last check of the vault took."`
	AnswersBehind int      `json:"answers_behind" doc:"Answers that it did not take at once, and has yet to get."`
	Backfilling   bool     `json:"backfilling" doc:"It still lacks some rows or answers from before it was attached."`
}

// CodeVaultUnavailable is the code of a request that needs the vault while that is out of reach.
const CodeVaultUnavailable = "vault_unavailable"
