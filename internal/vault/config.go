package vault

import (
	"cmp"
	"errors"
	"net/url"
	"os"
	"path"
)

// Config says where a vault is, and how to get in.
type Config struct {
	// URL is file:///FOLDER or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME]. It holds no secret.
	URL string `yaml:"url,omitempty"`
	// ID, if set, is the one that the vault's label must have.
	ID   string `yaml:"-"`
	Keys `yaml:",inline"`
}

// Keys open an S3 bucket. They are secret. If there are none, those of the environment are used.
type Keys struct {
	AccessKeyID     string `yaml:"access_key_id,omitempty"`
	SecretAccessKey string `yaml:"secret_access_key,omitempty"`
	SessionToken    string `yaml:"session_token,omitempty"`
}

func keysFromEnvironment() Keys {
	return Keys{os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")}
}

// NewConfig checks a URL, and adds what the AWS_* variables say of a bucket. The result means the
// same to a process that lacks those variables.
func NewConfig(address string) (Config, error) {
	place, err := parseURL(address)
	if err != nil {
		return Config{}, err
	}
	if place.Scheme == "file" {
		return Config{URL: place.String()}, nil
	}
	endpoint, err := endpointOf(place)
	if err != nil {
		return Config{}, err
	}
	region := regionOf(place)
	place.RawQuery = "endpoint=" + endpoint.Scheme + "://" + endpoint.Host
	if region != "" {
		place.RawQuery += "&region=" + url.QueryEscape(region)
	}
	return Config{URL: place.String(), Keys: keysFromEnvironment()}, nil
}

// Folder returns the vault's folder, or "" if it is not in one.
func (c Config) Folder() string {
	if place, err := parseURL(c.URL); err == nil && place.Scheme == "file" {
		return place.Path
	}
	return ""
}

// These errors do not repeat the URL, in case somebody has put a secret in it.
var (
	errURL = errors.New("a vault's URL is file:///FOLDER, with three slashes, or s3://BUCKET/PREFIX, which may end with " +
		"?endpoint=URL&region=NAME; an S3 bucket's keys go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and never in the URL")
	errEndpoint = errors.New("an S3 bucket's endpoint is https://HOST[:PORT] or http://HOST[:PORT], with nothing else")
)

func parseURL(address string) (*url.URL, error) {
	place, err := url.Parse(address)
	if err != nil || place.User != nil || place.Fragment != "" {
		return nil, errURL
	}
	others, err := url.ParseQuery(place.RawQuery)
	others.Del("endpoint")
	others.Del("region")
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

// openStore returns the store of a Config, unencrypted. It reads and writes nothing.
func openStore(config Config) (Store, error) {
	place, err := parseURL(config.URL)
	if err != nil {
		return nil, err
	}
	if place.Scheme == "file" {
		return newFolder(place.Path), nil
	}
	return newS3Store(place, cmp.Or(config.Keys, keysFromEnvironment()))
}
