package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// serveKey serves /v1/kv/KEY, where the body is the value and the ETag is the version.
func (g *Gateway) serveKey(ctx context.Context, call *httpCall, key string) error {
	if key == "" {
		return newInvalidError("the key after %s is empty", keyPathPrefix)
	}
	var entry *api.Entry
	var err error
	switch call.request.Method {
	case http.MethodGet, http.MethodHead:
		return g.serveGet(ctx, call, key)
	case http.MethodPut:
		entry, err = g.servePut(ctx, call, key)
	case http.MethodDelete:
		entry, err = g.serveDelete(ctx, call, key)
	default:
		return call.rejectMethod(http.MethodGet, http.MethodHead, http.MethodPut, http.MethodDelete)
	}
	if err == nil {
		setETag(call.writer, entry.Version)
		movePermitToHeader(call.writer, entry)
		writeJSON(call.writer, http.StatusOK, encodeJSON(entry))
	}
	return err
}

func setETag(writer http.ResponseWriter, version uint64) {
	writer.Header().Set("ETag", `"`+strconv.FormatUint(version, 10)+`"`)
}

func (g *Gateway) serveGet(ctx context.Context, call *httpCall, key string) error {
	if err := cmp.Or(call.checkHeaders(keyReadHeaders...), call.rejectBody()); err != nil {
		return err
	}
	request := &api.GetRequest{Key: key}
	if err := call.decodeParameters(request, true); err != nil {
		return err
	}
	entry, err := g.service.Get(ctx, request)
	if err != nil {
		return err
	}
	_, release, err := call.reserveResponse(len(entry.Value), true)
	if err != nil {
		return err
	}
	defer release()
	setETag(call.writer, entry.Version)
	movePermitToHeader(call.writer, entry)
	call.writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(call.writer, call.request, "", time.Time{}, bytes.NewReader(entry.Value))
	return nil
}

func (g *Gateway) servePut(ctx context.Context, call *httpCall, key string) (_ *api.Entry, err error) {
	if err := call.checkHeaders(keyWriteHeaders...); err != nil {
		return nil, err
	}
	request := &api.PutRequest{Key: key}
	if request.IfVersion, request.IfAbsent, err = parseConditions(call.request.Header); err != nil {
		return nil, err
	}
	if request.Value, err = call.readBody("value", api.MaxValueBytes); err != nil {
		return nil, err
	}
	if err := call.decodeParameters(request, false); err != nil {
		return nil, err
	}
	return g.service.Put(ctx, request)
}

func (g *Gateway) serveDelete(ctx context.Context, call *httpCall, key string) (*api.Entry, error) {
	if err := cmp.Or(call.checkHeaders(keyWriteHeaders...), call.rejectBody()); err != nil {
		return nil, err
	}
	ifVersion, ifAbsent, err := parseConditions(call.request.Header)
	if err != nil {
		return nil, err
	}
	if ifAbsent {
		return nil, newInvalidError("If-None-Match does not apply to DELETE")
	}
	request := &api.DeleteRequest{Key: key, IfVersion: ifVersion}
	if err := call.decodeParameters(request, false); err != nil {
		return nil, err
	}
	return g.service.Delete(ctx, request)
}

// parseConditions rejects every condition that it cannot enforce, an empty header included, rather than write without it.
func parseConditions(header http.Header) (ifVersion *uint64, ifAbsent bool, _ error) {
	if values := header["If-None-Match"]; values != nil {
		text := strings.Join(values, ", ")
		if ifAbsent = text == "*"; !ifAbsent {
			return nil, false, newInvalidError("If-None-Match is %.100q: a write supports only *", text)
		}
	}
	if values := header["If-Match"]; values != nil {
		text := strings.Join(values, ", ")
		version, err := strconv.ParseUint(strings.Trim(text, `"`), 10, 64)
		if err != nil {
			return nil, false, newInvalidError(`If-Match is %.100q: a write supports only one version, such as "42"`, text)
		}
		if version == 0 {
			return nil, false, fmt.Errorf("%w: no key has version 0", client.ErrConditionFailed)
		}
		ifVersion = &version
	}
	return ifVersion, ifAbsent, nil
}
