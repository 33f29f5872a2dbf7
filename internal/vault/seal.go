package vault

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/sha512"
	"errors"
	"math/big"
	"slices"
)

// Nodes and the authority have only Ed25519 keys. Those lie on the same curve as X25519's, by the map
// u = (1 + y) / (1 - y) of RFC 7748, so a secret can be sealed to them with HPKE.

const sealPurpose = "ration vault key"

var fieldPrime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// sealTo encrypts a secret that only the owner of a public key can unseal.
func sealTo(key ed25519.PublicKey, secret []byte) ([]byte, error) {
	if len(key) != ed25519.PublicKeySize {
		return nil, errors.New("a holder of the vault's key needs an Ed25519 key")
	}
	digits := slices.Clone([]byte(key))
	slices.Reverse(digits)
	digits[0] &= 0x7f // the sign of x
	y, one := new(big.Int).SetBytes(digits), big.NewInt(1)
	u := new(big.Int).Sub(one, y)
	u.ModInverse(u.Mod(u, fieldPrime), fieldPrime) // 0 stays 0, which HPKE refuses
	u.Mul(u, y.Add(y, one)).Mod(u, fieldPrime).FillBytes(digits)
	slices.Reverse(digits)
	public := must(hpke.NewDHKEMPublicKey(must(ecdh.X25519().NewPublicKey(digits))))
	return hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealPurpose), secret)
}

func unseal(key ed25519.PrivateKey, sealed []byte) ([]byte, error) {
	expanded := sha512.Sum512(key.Seed()) // whose first half is Ed25519's scalar
	private := must(hpke.NewDHKEMPrivateKey(must(ecdh.X25519().NewPrivateKey(expanded[:32]))))
	return hpke.Open(private, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(sealPurpose), sealed)
}
