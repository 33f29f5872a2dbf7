package vault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// Claim refuses a bucket with versioning, but its owner can turn that on later. A deletion then only hides a file, and so
// it does for good for the files that were written meanwhile. Only a listing of versions shows those, and that takes a
// right which the nodes need not have. So a store that gets a version's ID, for a write or a deletion,
// leaves a file to say that the listing is needed.

// versionedName is that file. It is empty, and is never deleted.
const versionedName = "versioned"

// ErrOldVersions means that files which were deleted from a bucket may still be in it, until an operator acts.
var ErrOldVersions = errors.New("the vault's bucket keeps old versions of deleted files")

var errNoncurrent = fmt.Errorf("%w: an operator must suspend its versioning, and delete its noncurrent versions", ErrOldVersions)

func isVersion(id string) bool { return id != "" && id != "null" }

// noteVersion takes the ID, if any, of the version that a write has made.
func (s *s3Store) noteVersion(ctx context.Context, name, id string) {
	if s.keepsVersions.Store(isVersion(id)); isVersion(id) {
		s.sayVersioned(ctx, name)
	}
}

// sayVersioned follows a write or a deletion that has left a version of a file. If it fails, the next one tries again.
func (s *s3Store) sayVersioned(ctx context.Context, name string) {
	if name != versionedName && !strings.HasPrefix(name, probesFolder) && !s.saidVersioned.Load() {
		_, err := s.put(ctx, versionedName, nil, minio.PutObjectOptions{})
		s.saidVersioned.Store(err == nil)
	}
}

// buckets returns those of a Vault's stores that are in S3.
func (v *Vault) buckets() (buckets []*s3Store) {
	for _, store := range v.stores {
		if bucket, isBucket := store.Store.(*s3Store); isBucket {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

// KeepsVersions reports whether some store is a bucket that had versioning at this Vault's last write.
func (v *Vault) KeepsVersions() bool {
	return slices.ContainsFunc(v.buckets(), func(bucket *s3Store) bool { return bucket.keepsVersions.Load() })
}

// ConfirmDeleted fails unless the files that were deleted under a prefix are known to be gone.
func (v *Vault) ConfirmDeleted(ctx context.Context, prefix string) (err error) {
	for _, bucket := range v.buckets() {
		err = cmp.Or(err, v.confirmDeletedIn(ctx, bucket, prefix))
	}
	return err
}

func (v *Vault) confirmDeletedIn(ctx context.Context, bucket *s3Store, prefix string) error {
	unlisted := bucket.findOldVersion(ctx, prefix)
	if unlisted == nil || unlisted == errNoncurrent {
		return unlisted
	}
	if err := v.Put(Everywhere(ctx), WriteProbe, nil); err != nil {
		return err
	}
	if bucket.keepsVersions.Load() {
		return errNoncurrent
	}
	setting, _ := bucket.client.GetBucketVersioning(ctx, bucket.name) // which takes a right too
	if _, _, err := bucket.Get(ctx, versionedName); err != nil && !setting.Suspended() {
		return unlessLost(err)
	}
	return fmt.Errorf("%w, or has done so: the nodes need the right to list its versions, to see that none is left (%w)", ErrOldVersions, unlisted)
}

// findOldVersion returns errNoncurrent if some file under a prefix has content in a version that is not its newest.
func (s *s3Store) findOldVersion(ctx context.Context, prefix string) error {
	for object := range s.client.ListObjectsIter(ctx, s.name, minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true, WithVersions: true}) {
		if object.Err != nil {
			return translate(object.Err)
		}
		if !object.IsLatest && !object.IsDeleteMarker {
			return errNoncurrent
		}
	}
	return ctx.Err() // the library ends a cancelled listing as if it were whole
}
