package vault

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/encrypt"

	"ration/internal/vault/register"
)

// Config says where a vault is, and how to get in.
type Config struct {
	// URL and Keys are those of the only store, or of the first of three.
	URL    string `yaml:"url,omitempty"`
	Keys   `yaml:",inline"`
	Second Place `yaml:"second,omitempty"`
	Third  Place `yaml:"third,omitempty"`
	// AsOf is the version of the catalog that last changed a store, as far as the URLs show.
	AsOf uint64 `yaml:"as_of,omitempty"`
	// ID, if set, is the one that the vault's label must have.
	ID string `yaml:"-"`
}

// A Place says where one store is, and how to get in.
type Place struct {
	// URL is file:///FOLDER or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME&encryption=KIND]. It holds no secret.
	URL  string `yaml:"url,omitempty"`
	Keys `yaml:",inline"`
}

// Slots has room for each store that a vault can have.
type Slots = [register.Stores]Place

// Slots returns all of a Config's places, including those that have no URL.
func (c Config) Slots() Slots { return Slots{{c.URL, c.Keys}, c.Second, c.Third} }

// With returns a Config with other places.
func (c Config) With(slots Slots) Config {
	c.URL, c.Keys, c.Second, c.Third = slots[0].URL, slots[0].Keys, slots[1], slots[2]
	return c
}

// Places returns one place, or three.
func (c Config) Places() []Place {
	slots := c.Slots()
	if c.Second.URL == "" && c.Third.URL == "" {
		return slots[:1]
	}
	return slots[:]
}

// URLs returns those of Places, or nil if there is no vault.
func (c Config) URLs() (urls []string) {
	for _, place := range c.Places() {
		if place.URL != "" {
			urls = append(urls, place.URL)
		}
	}
	return urls
}

// At returns a Config with the same keys, and these URLs.
func (c Config) At(urls ...string) Config {
	slots := c.Slots()
	for store := range slots {
		if slots[store].URL = ""; store < len(urls) {
			slots[store].URL = urls[store]
		}
	}
	return c.With(slots)
}

// Over returns an older Config with each URL and each set of keys that this one has.
func (c Config) Over(old Config) Config {
	slots := old.Slots()
	for store, place := range c.Slots() {
		slots[store] = Place{cmp.Or(place.URL, slots[store].URL), cmp.Or(place.Keys, slots[store].Keys)}
	}
	old.AsOf = max(old.AsOf, c.AsOf)
	return old.With(slots)
}

// InOrderOf moves each of three stores that a vault already has to its place there.
func (c Config) InOrderOf(present []string) Config {
	slots := c.Slots()
	for store, url := range present {
		if given := slices.IndexFunc(slots[:], func(place Place) bool { return place.URL == url }); given >= 0 && len(c.Places()) > 1 {
			slots[store], slots[given] = slots[given], slots[store]
		}
	}
	return c.With(slots)
}

// Keys open an S3 bucket. They are secret. If there are none, those of the environment are used.
type Keys struct {
	AccessKeyID     string `yaml:"access_key_id,omitempty"`
	SecretAccessKey string `yaml:"secret_access_key,omitempty"`
	SessionToken    string `yaml:"session_token,omitempty"`
}

// keysFromEnvironment prefers the variables that end in _2 for the second store, and in _3 for the third.
func keysFromEnvironment(store int) Keys {
	suffix := fmt.Sprint("_", store+1)
	if os.Getenv("AWS_ACCESS_KEY_ID"+suffix) == "" {
		suffix = ""
	}
	return Keys{os.Getenv("AWS_ACCESS_KEY_ID" + suffix), os.Getenv("AWS_SECRET_ACCESS_KEY" + suffix), os.Getenv("AWS_SESSION_TOKEN" + suffix)}
}

// NewConfig checks one URL or three, and adds what the AWS_* variables say of a bucket. The result means the
// same to a process that lacks those variables.
func NewConfig(addresses ...string) (_ Config, err error) {
	if len(addresses) != 1 && len(addresses) != register.Stores {
		return Config{}, errStoreCount
	}
	var slots Slots
	for store, address := range addresses {
		if slots[store], err = newPlace(address, store); err != nil {
			return Config{}, err
		}
	}
	config := Config{}.With(slots)
	return config, config.check()
}

// check fails if a Config has two stores, or if one of three lies within another.
func (c Config) check() error {
	if len(c.Places()) > 1 && len(c.URLs()) != register.Stores {
		return errStoreCount
	}
	var roots []string
	for _, each := range c.Places() {
		place, err := parseURL(each.URL)
		if err != nil {
			return err
		}
		root := place.Query().Get("endpoint") + " " + place.Host + place.Path + "/"
		if slices.ContainsFunc(roots, func(other string) bool { return strings.HasPrefix(root, other) || strings.HasPrefix(other, root) }) {
			return errors.New("a vault's three stores must be different, and none may lie within another")
		}
		roots = append(roots, root)
	}
	return nil
}

func newPlace(address string, store int) (Place, error) {
	place, err := parseURL(address)
	if err != nil {
		return Place{}, err
	}
	if place.Scheme == "file" {
		return Place{URL: place.String()}, nil
	}
	endpoint, err := endpointOf(place)
	if _, unknown := encryptionOf(place); err != nil || unknown != nil {
		return Place{}, cmp.Or(err, unknown)
	}
	settings := place.Query()
	settings.Set("region", regionOf(place))
	place.RawQuery = "endpoint=" + endpoint.Scheme + "://" + endpoint.Host
	for _, name := range bucketSettings[1:] {
		if value := settings.Get(name); value != "" {
			place.RawQuery += "&" + name + "=" + strings.ReplaceAll(url.QueryEscape(value), "%3A", ":")
		}
	}
	return Place{place.String(), keysFromEnvironment(store)}, nil
}

// bucketSettings may follow the URL of a bucket.
var bucketSettings = []string{"endpoint", "region", "encryption", "kms_key"}

// Folder returns the store's folder, or "" if it is not in one.
func (p Place) Folder() string {
	if place, err := parseURL(p.URL); err == nil && place.Scheme == "file" {
		return place.Path
	}
	return ""
}

// These errors do not repeat the URL, in case somebody has put a secret in it.
var (
	errURL = errors.New("a vault's URL is file:///FOLDER, with three slashes, or s3://BUCKET/PREFIX, which may end with " +
		"?endpoint=URL&region=NAME&encryption=KIND; an S3 bucket's keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and never in the URL")
	errStoreCount = errors.New("a vault has one store or three: two would fail whenever either did")
	errEncryption = errors.New("an S3 bucket's encryption is AES256 or aws:kms, and only the second takes a kms_key")
	errEndpoint   = errors.New("an S3 bucket's endpoint is https://HOST[:PORT] or http://HOST[:PORT], with nothing else")
)

func parseURL(address string) (*url.URL, error) {
	place, err := url.Parse(address)
	if err != nil || place.User != nil || place.Fragment != "" {
		return nil, errURL
	}
	others, err := url.ParseQuery(place.RawQuery)
	for _, name := range bucketSettings {
		others.Del(name)
	}
	if place.Path = path.Clean("/" + place.Path); place.Path == "/" {
		place.Path = ""
	}
	isFolder := place.Scheme == "file" && place.Host == "" && place.Path != "" && place.RawQuery == ""
	isBucket := place.Scheme == "s3" && place.Host != "" && place.Port() == "" && err == nil && len(others) == 0
	if !isFolder && !isBucket {
		return nil, errURL
	}
	return place, nil
}

func endpointOf(place *url.URL) (*url.URL, error) {
	endpoint, err := url.Parse(cmp.Or(place.Query().Get("endpoint"),
		os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" ||
		endpoint.User != nil || len(endpoint.Path) > 1 || endpoint.RawQuery != "" {
		return nil, errEndpoint
	}
	return endpoint, nil
}

// regionOf returns "" if the store must be asked for the bucket's region.
func regionOf(place *url.URL) string {
	return cmp.Or(place.Query().Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
}

// encryptionOf returns the server-side encryption that each write asks for, which some buckets demand. It is nil for none.
func encryptionOf(place *url.URL) (encrypt.ServerSide, error) {
	switch kind, key := place.Query().Get("encryption"), place.Query().Get("kms_key"); {
	case kind == "aws:kms":
		return encrypt.NewSSEKMS(key, nil)
	case kind == "AES256" && key == "":
		return encrypt.NewSSE(), nil
	case kind == "" && key == "":
		return nil, nil
	}
	return nil, errEncryption
}

// openStore returns the store at a Place, unencrypted. It reads and writes nothing.
func openStore(config Place, store int) (Store, error) {
	place, err := parseURL(config.URL)
	if err != nil {
		return nil, err
	}
	if place.Scheme == "file" {
		return newFolder(place.Path), nil
	}
	return newS3Store(place, cmp.Or(config.Keys, keysFromEnvironment(store)))
}
