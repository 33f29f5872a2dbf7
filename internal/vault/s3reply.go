package vault

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

// A gateway may answer for its store with a page of its own and the status 200, which the library takes for success.
// So a reply counts only if it has the form that S3 gives to that very request.

var errNotS3 = errors.New("the endpoint's reply is not S3's, as a gateway's is while its store is away")

// checkReply fails if a successful reply is not S3's. It leaves the body to be read.
func checkReply(request *http.Request, reply *http.Response) error {
	isFile := request.Method == http.MethodGet && request.URL.RawQuery == "" // whose content isListed vouches for
	if reply.StatusCode >= http.StatusMultipleChoices || isFile {
		return nil
	}
	body, err := io.ReadAll(reply.Body)
	if err = errors.Join(err, reply.Body.Close()); err != nil {
		return err
	}
	reply.Body = io.NopCloser(bytes.NewReader(body))
	switch query := request.URL.Query(); {
	case request.Method == http.MethodDelete:
		return unlessS3(reply.StatusCode == http.StatusNoContent)
	case request.Method == http.MethodPut && bytes.Contains(body, []byte(minio.PreconditionFailed)):
		return ErrIgnoresConditions
	case request.Method == http.MethodPut:
		return unlessS3(len(body) == 0)
	case query.Has("location"):
		return unlessS3(strings.Contains(rootOf(body), "Location"))
	case query.Has("versioning"):
		return unlessS3(strings.Contains(rootOf(body), "Versioning"))
	case query.Has("uploads") && request.Method == http.MethodPost:
		return unlessS3(strings.Contains(rootOf(body), "MultipartUpload"))
	case request.Method == http.MethodPost: // the library wants a bucket's name in it
		return nil
	}
	return unlessS3(strings.HasPrefix(rootOf(body), "List"))
}

func unlessS3(isS3 bool) error {
	if isS3 {
		return nil
	}
	return errNotS3
}

// rootOf returns the name of an XML document's element, or "".
func rootOf(document []byte) string {
	for decoder := xml.NewDecoder(bytes.NewReader(document)); ; {
		token, err := decoder.Token()
		if err != nil {
			return ""
		}
		if start, isStart := token.(xml.StartElement); isStart {
			return start.Name.Local
		}
	}
}

// isListed reports whether the bucket has a file of some length. That tells a damaged file from a gateway's page.
func (s *s3Store) isListed(ctx context.Context, name string, sizeBytes int) (bool, error) {
	for object := range s.client.ListObjectsIter(ctx, s.name, minio.ListObjectsOptions{Prefix: s.prefix + name, Recursive: true}) {
		if object.Err != nil || object.Key == s.prefix+name {
			return object.Size == int64(sizeBytes), translate(object.Err)
		}
	}
	return false, ctx.Err()
}

// inRegion repeats a call whose refusal has taught the library the bucket's region.
func inRegion(call func() error) error {
	err := call()
	switch reply := minio.ToErrorResponse(err); reply.Code {
	case minio.AuthorizationHeaderMalformed, minio.InvalidRegion, minio.AccessDenied:
		if reply.Region != "" {
			err = call()
		}
	}
	return translate(err)
}
