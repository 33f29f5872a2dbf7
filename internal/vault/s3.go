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

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// bucket is a Store under one prefix of an S3 bucket.
type bucket struct {
	client *minio.Core
	name   string
	prefix string // empty, or ends with a slash
	// written has the Tag that this store's last Swap gave each file, by name.
	written sync.Map
}

func newBucket(place *url.URL, keys Keys) (*bucket, error) {
	endpoint, err := endpointOf(place)
	if err != nil {
		return nil, err
	}
	if keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		return nil, errors.New("there are no keys for the vault's bucket: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, " +
			"or access_key_id and secret_access_key in each node's vault.yaml")
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken),
		Secure: endpoint.Scheme == "https", Region: regionOf(place),
		// A second try of a write that had landed would be reported as a failed condition.
		MaxRetries: 1,
	})
	if err != nil {
		return nil, err
	}
	return &bucket{client: client, name: place.Host, prefix: strings.TrimPrefix(strings.Trim(place.Path, "/")+"/", "/")}, nil
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	_, err := b.put(ctx, name, data, minio.PutObjectOptions{})
	return err
}

func (b *bucket) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) (Tag, error) {
	sum := sha256.Sum256(data)
	options.DisableContentSha256 = true // sign the whole body's hash, since not every store takes signed chunks
	info, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), "", hex.EncodeToString(sum[:]), options)
	return Tag(info.ETag), translate(err)
}

// Swap first makes sure that the file exists, because MinIO lets If-Match create one. It saves
// that round trip if old came from its own last Swap: Ration never deletes a file that another
// process swaps, and Vault.Check notices a bucket that somebody has emptied.
func (b *bucket) Swap(ctx context.Context, name string, old Tag, data []byte) (tag Tag, err error) {
	var options minio.PutObjectOptions
	if old == Absent {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(string(old))
		if !b.written.CompareAndDelete(name, old) {
			_, _, err = b.Get(ctx, name) // the reply to a HEAD would not tell a missing file from a missing bucket
		}
	}
	if err == nil {
		tag, err = b.put(ctx, name, data, options)
	}
	if errors.Is(err, ErrNotFound) {
		err = ErrChanged
	}
	if err != nil {
		return Absent, err
	}
	b.written.Store(name, tag)
	return tag, nil
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, Tag, error) {
	body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, Absent, translate(err)
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil {
		return nil, Absent, translate(err)
	}
	return data, Tag(info.ETag), nil
}

func (b *bucket) List(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}) {
			if !yield(strings.TrimPrefix(object.Key, b.prefix), translate(object.Err)) || object.Err != nil {
				return
			}
		}
		if err := ctx.Err(); err != nil { // the library ends such a listing as if it were whole
			yield("", err)
		}
	}
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	b.written.Delete(name)
	err := translate(b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// translate turns S3's errors into those of Store. A missing bucket is an outage, and not a missing file.
func translate(err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return ErrNotFound
	case minio.PreconditionFailed:
		return ErrChanged
	}
	return fmt.Errorf("the vault's bucket: %w", err)
}
