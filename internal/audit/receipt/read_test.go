package receipt

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"slices"
	"strings"
	"testing"

	"ration/internal/canonical"
)

var reply = `{"id":"a\"b","state":"answered",` + answer + `,"charged":0.0001,"receipt":` + string(example.AppendSigned(nil, key)) + "}"

func open(text string) (*Opened, error) {
	return Open(new(canonical.Reader), []byte(text), Keys{{Public: key.Public().(ed25519.PublicKey)}})
}

func TestOpenReturnsWhatWasSigned(t *testing.T) {
	for _, text := range []string{reply, strings.Replace(reply, `"rows":[],"intervals":[]`, `"partial":null`, 1)} {
		opened, err := open(text)
		if err != nil || !reflect.DeepEqual(opened.Receipt, example) || !slices.Equal(opened.Noises, noises) || !bytes.Equal(opened.Seal[:], example.Release.Seal()) {
			t.Errorf("got %+v, %v", opened, err)
		}
	}
}

func TestNoByteOfAReceiptOrItsAnswerCanChange(t *testing.T) {
	// Renaming an empty list changes nothing, nor do the spare bits that end base64.
	for at := strings.Index(reply, `"columns"`); at < len(reply)-len(`A=="}}`); at++ {
		edited := []byte(reply)
		edited[at] ^= 1
		if _, err := open(string(edited)); err == nil && !strings.Contains(`"rows":[],"intervals"`, reply[at-1:at+2]) {
			t.Errorf("%s opens", edited)
		}
	}
}
