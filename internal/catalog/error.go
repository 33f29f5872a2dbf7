package catalog

import "fmt"

// Error is a refusal by the catalog.
type Error struct {
	Code    string
	Message string // says what to do
}

func (e *Error) Error() string { return e.Message }

// The codes of refusals. Only after CodeUnavailable is it unknown whether a
// change was made.
const (
	CodeInvalid        = "invalid_change"
	CodeUserExists     = "user_exists"
	CodeUnknownUser    = "unknown_user"
	CodeLastOperator   = "last_operator"
	CodeDatasetExists  = "dataset_exists"
	CodeUnknownDataset = "unknown_dataset"
	CodeUnknownNode    = "unknown_node"
	CodeTooFewNodes    = "too_few_nodes"
	CodeNotDrained     = "not_drained"
	CodeNoRollback     = "no_rollback"
	CodeVaultExists    = "vault_exists"
	CodeNoVault        = "no_vault"
	CodeUpgrading      = "upgrade_unfinished"
	CodeConflict       = "concurrent_change"
	CodeUnknownToken   = "unknown_token"
	CodeTokenRevoked   = "token_revoked"
	CodeTokenExpired   = "token_expired"
	CodeAccessChanged  = "access_changed"
	CodeNoRole         = "no_role"
	CodeUnavailable    = "catalog_unavailable"
	CodeStale          = "catalog_stale"
	CodeNeedsRestore   = "needs_restore"
)

// Reasons why a token is not accepted.
var (
	ErrUnknownToken = &Error{CodeUnknownToken, "the token is not known to this cluster: check RATION_TOKEN, or ask an operator for one"}
	ErrRevokedToken = &Error{CodeTokenRevoked, "the token was revoked: ask an operator for a new one"}
)

// A token names one user, and a revoked one stays revoked.
var errTokenTaken = &Error{CodeInvalid, "this token has been issued before: make a new one"}

func refuse(code, format string, arguments ...any) error {
	return &Error{code, fmt.Sprintf(format, arguments...)}
}
