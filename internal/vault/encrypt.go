package vault

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"ration/internal/format"
)

// An encrypted file is the magic, one byte of format, a random salt, and the content under
// AES-256-GCM. Each file has a key of its own, derived from the cluster's secret, the header and
// the file's name. So no number of files wears a key out, and a file that was renamed, or is
// another cluster's, does not open.
//
// Format 1 is under the cluster's first secret. Format 2 is under a later one of the Ring, whose generation
// follows the salt. Its complement comes next, so that damage is never taken for a key that the reader lacks.
//
// A release that adds a format must first write the label in it. An unknown number on any other file is damage.
const (
	magic            = "RVLT"
	firstKeyFormat   = 1
	encryptionFormat = 2
	saltBytes        = 32
	headerBytes      = len(magic) + 1 + saltBytes
	generationBytes  = 8
)

// ErrDamaged means that a file is not what this cluster wrote under that name.
var ErrDamaged = errors.New("the file in the vault is damaged, or is another cluster's")

// IsLost reports whether an error of Get says that the vault answered, and has no sound copy of the file.
func IsLost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) }

// onlyNonce serves every file, since a key encrypts only once.
var onlyNonce = make([]byte, 12)

// A keySource has the cluster's secrets, by generation.
type keySource interface {
	writingKey(ctx context.Context) (generation int, key []byte, _ error)
	readingKey(ctx context.Context, generation int) ([]byte, error)
}

// firstKey is the keySource of files that are never under a later one.
type firstKey []byte

func (k firstKey) writingKey(context.Context) (int, []byte, error) { return 0, k, nil }
func (k firstKey) readingKey(context.Context, int) ([]byte, error) { return k, nil }

// encrypted is a Store whose files are encrypted in another. Names and lengths are not hidden.
type encrypted struct {
	Store
	keys keySource
}

func cipherOf(secret []byte, name string, header []byte) cipher.AEAD {
	key := must(hkdf.Key(sha256.New, secret, header, "ration vault file "+name, 32))
	return must(cipher.NewGCM(must(aes.NewCipher(key))))
}

// must is for calls that fail only if they are given a wrong constant.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (e encrypted) seal(ctx context.Context, name string, data []byte) ([]byte, error) {
	generation, secret, err := e.keys.writingKey(ctx)
	if err != nil {
		return nil, err
	}
	header := make([]byte, headerBytes)
	header[copy(header, magic)] = firstKeyFormat
	rand.Read(header[headerBytes-saltBytes:])
	if generation > 0 {
		header[len(magic)] = encryptionFormat
		header = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(header, uint32(generation)), ^uint32(generation))
	}
	return cipherOf(secret, name, header).Seal(header, onlyNonce, data, nil), nil
}

func (e encrypted) Put(ctx context.Context, name string, data []byte) error {
	file, err := e.seal(ctx, name, data)
	if err != nil {
		return err
	}
	return e.Store.Put(ctx, name, file)
}

func (e encrypted) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	file, err := e.seal(ctx, name, data)
	if err != nil {
		return Absent, err
	}
	return e.Store.Swap(ctx, name, old, file)
}

func (e encrypted) Get(ctx context.Context, name string) ([]byte, Tag, error) {
	file, tag, err := e.Store.Get(ctx, name)
	if err == nil {
		file, err = e.open(ctx, name, file)
	}
	if err != nil {
		return nil, Absent, err
	}
	return file, tag, nil
}

// open decrypts a file in place.
func (e encrypted) open(ctx context.Context, name string, file []byte) ([]byte, error) {
	damaged := fmt.Errorf("%s: %w", name, ErrDamaged)
	if len(file) < headerBytes+generationBytes || string(file[:len(magic)]) != magic { // GCM's tag alone is longer than a generation
		return nil, damaged
	}
	length, generation := headerBytes, uint32(0)
	switch number := file[len(magic)]; {
	case number > encryptionFormat && name != labelName:
		return nil, damaged
	case number > encryptionFormat:
		for _, known := range []byte{firstKeyFormat, encryptionFormat} { // it opens under one if only its number is damaged
			mended := slices.Clone(file)
			mended[len(magic)] = known
			if _, err := e.open(ctx, name, mended); err == nil {
				return nil, damaged
			}
		}
		return nil, format.Newer("the vault's file "+name, uint64(number), encryptionFormat)
	case number == encryptionFormat:
		length, generation = headerBytes+generationBytes, binary.BigEndian.Uint32(file[headerBytes:])
		if ^generation != binary.BigEndian.Uint32(file[headerBytes+4:]) {
			return nil, damaged
		}
	}
	secret, err := e.keys.readingKey(ctx, int(generation))
	if err != nil {
		return nil, err
	}
	header, sealed := file[:length], file[length:]
	data, err := cipherOf(secret, name, header).Open(sealed[:0], onlyNonce, sealed, nil)
	if err != nil {
		return nil, damaged
	}
	return data, nil
}
