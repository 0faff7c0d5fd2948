package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"strings"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/backend"
)

const (
	defaultPageEntryCount = 1000
	// maxPageEntryCount bounds the memory of a page of short entries, which is many times their encoded size.
	maxPageEntryCount = 100_000
	// maxPageBytes keeps a page below the 4 MiB that gRPC's clients accept by default.
	maxPageBytes = 3 << 20
)

func (s *service) List(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	prefix, err := chooseKey("prefix", request.Prefix, request.PrefixBytes)
	if err != nil {
		return nil, err
	}
	lastKey, firstCursor, err := parsePageToken(request.PageToken)
	if err != nil {
		return nil, err
	}
	if err := authorize(ctx, &api.Request{Operation: api.Operation_OPERATION_LIST, Key: []byte(prefix)}); err != nil {
		return nil, err
	}
	ctx, proxy, release, err := s.admitList(ctx, prefix)
	if err != nil {
		return nil, err
	}
	defer release()
	lister := s.backend.NewLister(prefix, client.ListOptions{
		StartAfter: lastKey, Limit: getPageLimit(request.Limit), KeysOnly: request.KeysOnly, Proxy: proxy,
	})
	defer lister.Close()
	entries, hasMore, err := readPage(ctx, lister)
	if err != nil {
		return nil, err
	}
	// Only the first page's cursor precedes the changes to that page's keys, so the token carries it on.
	response := &api.ListResponse{Entries: entries, Cursor: cmp.Or(firstCursor, lister.Cursor().String())}
	if hasMore {
		lastKey, _ = getKey(entries[len(entries)-1]) // newEntry sets one key field.
		response.NextPageToken = base64.RawURLEncoding.EncodeToString([]byte(lastKey)) + "." + response.Cursor
	}
	return response, nil
}

func getPageLimit(requested uint32) int {
	return int(min(cmp.Or(requested, defaultPageEntryCount), maxPageEntryCount))
}

func parsePageToken(token string) (lastKey, cursor string, _ error) {
	if token == "" {
		return "", "", nil
	}
	encodedKey, cursor, _ := strings.Cut(token, ".")
	key, err := base64.RawURLEncoding.DecodeString(encodedKey)
	if err != nil || cursor == "" || new(client.Cursor).UnmarshalText([]byte(cursor)) != nil {
		return "", "", newInvalidError("page_token %.100q is not a next_page_token", token)
	}
	return string(key), cursor, nil
}

// readPage returns the entries of lister, up to maxPageBytes. There is at least one entry if hasMore.
func readPage(ctx context.Context, lister backend.Lister) (entries []*api.Entry, hasMore bool, _ error) {
	for pageBytes := 0; ; {
		records, err := lister.Next(ctx)
		if errors.Is(err, io.EOF) {
			return entries, lister.HasMore(), nil
		}
		if err != nil {
			return nil, false, err
		}
		for _, record := range records {
			entry := newEntry(record)
			if pageBytes += entry.SizeVT(); pageBytes > maxPageBytes {
				return entries, true, nil
			}
			entries = append(entries, entry)
		}
	}
}
