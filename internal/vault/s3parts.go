package vault

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// S3 takes at most 5 GiB in one request. It keeps the parts of an unfinished upload for good, and not every store
// can list those. So each upload has a draft, which holds its ID, and whose deletion aborts it.

const (
	defaultPartBytes = 1 << 30
	abortTimeout     = 10 * time.Second
)

// putInParts fails with errDraftGone if somebody deletes its draft.
func (s *s3Store) putInParts(ctx context.Context, name string, data []byte) (err error) {
	upload, err := s.client.NewMultipartUpload(ctx, s.name, s.prefix+name, minio.PutObjectOptions{ServerSideEncryption: s.encryption})
	if err != nil {
		return translate(err)
	}
	draft := Drafts + rand.Text() + "/" + name
	defer func() { // if this fails, the draft stays, as after a crash
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		if err == nil || s.abort(ctx, name, upload) == nil {
			_ = s.remove(ctx, draft)
		}
	}()
	if _, err := s.put(ctx, draft, []byte(upload), minio.PutObjectOptions{}); err != nil {
		return err
	}
	if err := passGuard(ctx); err != nil {
		return err
	}
	var parts []minio.CompletePart
	for piece := range slices.Chunk(data, s.partBytes) {
		sum := sha256.Sum256(piece)
		options := minio.PutObjectPartOptions{Sha256Hex: hex.EncodeToString(sum[:]), DisableContentSha256: true}
		var part minio.ObjectPart
		err := repeat(ctx, writeTries, func() (err error) {
			part, err = s.client.PutObjectPart(ctx, s.name, s.prefix+name, upload, len(parts)+1, bytes.NewReader(piece), int64(len(piece)), options)
			if err == nil {
				_, err = tagOfS3(part.ETag)
			}
			return translate(err)
		})
		if err != nil {
			return err
		}
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: part.ETag})
	}
	info, err := s.client.CompleteMultipartUpload(ctx, s.name, s.prefix+name, upload, parts, minio.PutObjectOptions{})
	if err == nil {
		s.noteVersion(ctx, name, info.VersionID)
	}
	return translate(err)
}

// abortUploadOf does nothing unless a name is a draft's, and its upload is unfinished.
func (s *s3Store) abortUploadOf(ctx context.Context, draft string) error {
	rest, isDraft := strings.CutPrefix(draft, Drafts)
	_, name, isUpload := strings.Cut(rest, "/")
	if !isDraft || !isUpload {
		return nil
	}
	upload, _, err := s.Get(ctx, draft)
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return s.abort(ctx, name, string(upload))
}

func (s *s3Store) abort(ctx context.Context, name, upload string) error {
	if err := translate(s.client.AbortMultipartUpload(ctx, s.name, s.prefix+name, upload)); !errors.Is(err, errDraftGone) {
		return err
	}
	return nil
}
