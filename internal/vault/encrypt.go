package vault

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"ration/internal/format"
)

// An encrypted file is the magic, one byte of format, a random salt, and the content under
// AES-256-GCM. Each file has a key of its own, derived from the cluster's secret, the header and
// the file's name. So no number of files wears a key out, and a file that was renamed, or is
// another cluster's, does not open.
const (
	magic            = "RVLT"
	encryptionFormat = 1
	saltBytes        = 32
	headerBytes      = len(magic) + 1 + saltBytes
)

// ErrDamaged means that a file is not what this cluster wrote under that name.
var ErrDamaged = errors.New("the file in the vault is damaged, or is another cluster's")

// IsLost reports whether an error of Get says that the vault answered, and has no sound copy of the file.
func IsLost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) }

// onlyNonce serves every file, since a key encrypts only once.
var onlyNonce = make([]byte, 12)

type encrypted struct {
	Store
	secret []byte
}

// Encrypt returns a Store whose files are encrypted in another. Names and lengths are not hidden.
func Encrypt(store Store, secret []byte) Store { return encrypted{store, secret} }

func (e encrypted) cipherOf(name string, header []byte) cipher.AEAD {
	key := must(hkdf.Key(sha256.New, e.secret, header, "ration vault file "+name, 32))
	return must(cipher.NewGCM(must(aes.NewCipher(key))))
}

// must is for calls that fail only if they are given a wrong constant.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (e encrypted) seal(name string, data []byte) []byte {
	header := make([]byte, headerBytes)
	header[copy(header, magic)] = encryptionFormat
	rand.Read(header[headerBytes-saltBytes:])
	return e.cipherOf(name, header).Seal(header, onlyNonce, data, nil)
}

func (e encrypted) Put(ctx context.Context, name string, data []byte) error {
	return e.Store.Put(ctx, name, e.seal(name, data))
}

func (e encrypted) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	return e.Store.Swap(ctx, name, old, e.seal(name, data))
}

func (e encrypted) Get(ctx context.Context, name string) ([]byte, Tag, error) {
	file, tag, err := e.Store.Get(ctx, name)
	if err != nil {
		return nil, Absent, err
	}
	if len(file) >= headerBytes && string(file[:len(magic)]) == magic {
		if number := file[len(magic)]; number > encryptionFormat {
			return nil, Absent, format.Newer("the vault's file "+name, uint64(number), encryptionFormat)
		}
		header, sealed := file[:headerBytes], file[headerBytes:]
		if data, err := e.cipherOf(name, header).Open(sealed[:0], onlyNonce, sealed, nil); err == nil {
			return data, tag, nil
		}
	}
	return nil, Absent, fmt.Errorf("%s: %w", name, ErrDamaged)
}
