package vault

import "context"

// A soleStore is the first store, as a whole vault. It confirms a new file only if its label said so at most LeaseTime
// before the file was there. So a listing that begins LeaseTime after the vault has grown shows all that it ever confirmed.
type soleStore struct {
	Store
	check   func(context.Context) error // of the label
	isWhole Lease
}

func (s *soleStore) Put(ctx context.Context, name string, data []byte) error {
	if err := s.Store.Put(ctx, name, data); err != nil {
		return err
	}
	return s.isWhole.Keep(ctx, s.check)
}

// Swap needs no lease, because growth swaps each record too. But it may have missed one that is only being created.
func (s *soleStore) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	tag, err := s.Store.Swap(ctx, name, old, data)
	if err == nil && old == Absent {
		err = s.check(ctx)
	}
	if err != nil {
		return Absent, err
	}
	return tag, nil
}
