package vault

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"
)

// s3Store is a Store under one prefix of an S3 bucket.
type s3Store struct {
	client *minio.Core
	name   string
	prefix string // empty, or ends with a slash
	// A file of over partBytes is sent in parts of that size.
	partBytes  int
	encryption encrypt.ServerSide // nil if no header is sent
	// written has the Tag that this store's last Swap gave each file, by name.
	written sync.Map
	hedger  hedger
	// keepsVersions says that the last write got a version's ID, and saidVersioned that this store has written versionedName.
	keepsVersions, saidVersioned atomic.Bool
	hasHidden                    *atomic.Bool // the transport's
}

func newS3Store(place *url.URL, keys Keys) (*s3Store, error) {
	endpoint, err := endpointOf(place)
	if err != nil {
		return nil, err
	}
	encryption, err := encryptionOf(place)
	if err != nil {
		return nil, err
	}
	if keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		return nil, errors.New("there are no keys for the vault's S3 bucket: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, " +
			"or access_key_id and secret_access_key in each node's vault.yaml")
	}
	transport, err := newS3Transport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken),
		Secure: endpoint.Scheme == "https", Region: regionOf(place), Transport: transport,
		// A second try of a write that had landed would be reported as a failed condition.
		MaxRetries: 1,
	})
	if err != nil {
		return nil, err
	}
	return &s3Store{
		client: client, name: place.Host, prefix: strings.TrimPrefix(strings.Trim(place.Path, "/")+"/", "/"),
		encryption: encryption, partBytes: defaultPartBytes, hasHidden: transport.hasHidden,
	}, nil
}

func (s *s3Store) Put(ctx context.Context, name string, data []byte) error {
	for len(data) > s.partBytes {
		if err := s.putInParts(ctx, name, data); !errors.Is(err, errDraftGone) {
			return err
		}
	}
	_, err := s.put(ctx, name, data, minio.PutObjectOptions{})
	return err
}

func (s *s3Store) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) (Tag, error) {
	sum := sha256.Sum256(data)
	options.ServerSideEncryption = s.encryption
	options.DisableContentSha256 = true // sign the whole body's hash, since not every store takes signed chunks
	var info minio.UploadInfo
	err := inRegion(func() (err error) {
		info, err = s.client.PutObject(ctx, s.name, s.prefix+name, bytes.NewReader(data), int64(len(data)), "", hex.EncodeToString(sum[:]), options)
		return err
	})
	if err != nil {
		return Absent, err
	}
	tag, err := tagOfS3(info.ETag)
	if err == nil {
		s.noteVersion(ctx, name, info.VersionID)
	}
	return tag, translate(err)
}

type existsKey struct{}

// knownToExist returns a context for the Swap of a file that was seen a moment ago.
func knownToExist(ctx context.Context) context.Context {
	return context.WithValue(ctx, existsKey{}, true)
}

// Swap first makes sure that the file exists, because MinIO lets If-Match create one. It saves
// that round trip if old came from its own last Swap: Ration never deletes a file that another
// process swaps, and Vault.Check notices a bucket that somebody has emptied.
func (s *s3Store) Swap(ctx context.Context, name string, old Tag, data []byte) (tag Tag, err error) {
	followsOwn := old != Absent && s.written.CompareAndDelete(name, old)
	if old != Absent && !followsOwn && ctx.Value(existsKey{}) == nil {
		_, _, err = s.Get(ctx, name) // the reply to a HEAD would not tell a missing file from a missing bucket
	}
	write := func(ctx context.Context) (Tag, error) { return s.putIf(ctx, name, old, data) }
	switch {
	case errors.Is(err, ErrNotFound):
		err = ErrChanged
	case err != nil:
	case followsOwn && len(data) <= wholeWriteBytes && !strings.HasPrefix(name, probesFolder):
		tag, err = s.hedger.swap(ctx, write)
	default:
		tag, err = write(ctx)
	}
	if err != nil {
		return Absent, err
	}
	s.written.Store(name, tag)
	return tag, nil
}

func (s *s3Store) putIf(ctx context.Context, name string, old Tag, data []byte) (tag Tag, err error) {
	var options minio.PutObjectOptions
	if old == Absent {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(old.String())
	}
	err = errConflict
	for tries := 0; tries < conflictTries && errors.Is(err, errConflict); tries++ {
		tag, err = s.put(ctx, name, data, options)
	}
	if errors.Is(err, ErrNotFound) {
		err = ErrChanged
	}
	return tag, err
}

// Get believes a content that the vault did not write only if a listing agrees.
func (s *s3Store) Get(ctx context.Context, name string) ([]byte, Tag, error) {
	for range conflictTries { // the file may change in between
		data, tag, err := s.get(ctx, name)
		isTrue := err == nil && isSealed(data)
		if err == nil && !isTrue {
			isTrue, err = s.isListed(ctx, name, len(data))
		}
		if err != nil {
			return nil, Absent, err
		} else if isTrue {
			return data, tag, nil
		}
	}
	return nil, Absent, translate(errNotS3)
}

func (s *s3Store) get(ctx context.Context, name string) (data []byte, tag Tag, _ error) {
	err := inRegion(func() error {
		body, info, _, err := s.client.GetObject(ctx, s.name, s.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		if tag, err = tagOfS3(info.ETag); err == nil {
			data, err = io.ReadAll(body)
		}
		return err
	})
	return data, tag, err
}

func (s *s3Store) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for object := range s.client.ListObjectsIter(ctx, s.name, minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true}) {
			progressOf(ctx)()
			name := strings.TrimPrefix(object.Key, s.prefix)
			if strings.HasPrefix(name, Drafts) && prefix != Drafts {
				continue
			}
			if !yield(name, translate(object.Err)) || object.Err != nil {
				return
			}
		}
		if err := ctx.Err(); err != nil { // the library ends such a listing as if it were whole
			yield("", err)
		}
	}
}

func (s *s3Store) Delete(ctx context.Context, name string) error {
	s.written.Delete(name)
	if err := s.abortUploadOf(ctx, name); err != nil {
		return err
	}
	return s.remove(ctx, name)
}

func (s *s3Store) remove(ctx context.Context, name string) error {
	err := translate(s.client.RemoveObject(ctx, s.name, s.prefix+name, minio.RemoveObjectOptions{}))
	if s.hasHidden.Load() {
		s.sayVersioned(ctx, name)
	}
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// errConflict says that S3 wrote nothing, and has not tested the condition. So the same write is tried again.
var errConflict = errors.New("the vault's S3 bucket was busy with another write of the same file")

const conflictTries = 4

// translate turns S3's errors into those of Store. A missing bucket is an outage, and not a missing file.
func translate(err error) error {
	if err == nil {
		return nil
	}
	switch reply := minio.ToErrorResponse(err); reply.Code {
	case minio.NoSuchKey:
		if reply.XMLName.Local == "" { // the library gives this code to any 404
			return errors.New("the vault's S3 endpoint replies with a 404 that is not S3's, as a gateway does while its store is away")
		}
		return ErrNotFound
	case minio.PreconditionFailed:
		return ErrChanged
	case minio.NoSuchUpload:
		return errDraftGone
	case "ConditionalRequestConflict":
		return errConflict
	}
	return fmt.Errorf("the vault's S3 bucket: %w", err)
}
