package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

func (s *service) GetLease(ctx context.Context, request *api.GetRequest) (*api.LeaseInfo, error) {
	call := newGetCall(request)
	call.request.WithLeaseTimes = true
	if err := call.prepareRequest(ctx); err != nil {
		return nil, err
	}
	response, err := s.sendRequest(ctx, call.request)
	if err != nil {
		return nil, err
	}
	if response.Token == 0 && response.HolderCount == 0 {
		return nil, fmt.Errorf("lease %w: the key holds a plain value", client.ErrNotFound)
	}
	info := &api.LeaseInfo{
		Entry: newEntry(client.NewResult(call.key, response).Record), State: api.LeaseInfo_HELD,
		Times: cmp.Or(response.LeaseTimes, &api.LeaseTimes{}),
	}
	info.Entry.Epoch = response.Epoch
	return info, nil
}

// readLeaseHistory counts toward the limits of the sender of ctx.
func (s *service) readLeaseHistory(ctx context.Context, key []byte) (client.LeaseHistory, error) {
	response, err := s.backend.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_LEASE_HISTORY, Key: key, Scope: getScope(ctx)})
	if err != nil {
		return client.LeaseHistory{}, err
	}
	return client.NewLeaseHistory(response), nil
}

func (s *service) GetLeaseHistory(ctx context.Context, request *api.GetRequest) (*api.LeaseHistory, error) {
	key, err := authorizeKey(ctx, request, api.Operation_OPERATION_LEASE_HISTORY)
	if err != nil {
		return nil, err
	}
	history, err := s.readLeaseHistory(ctx, []byte(key))
	if err != nil {
		return nil, err
	}
	response := &api.LeaseHistory{IsComplete: history.IsComplete}
	for _, lease := range history.Leases {
		response.Leases = append(response.Leases, newLeaseInfo(lease))
	}
	return response, nil
}

func (s *service) ListLeases(ctx context.Context, request *api.ListLeasesRequest) (*api.ListLeasesResponse, error) {
	list := func(ctx context.Context, prefix string, options client.ListOptions) iter.Seq2[client.LeaseInfo, error] {
		return s.backend.ListLeases(ctx, prefix, request.Holder, options)
	}
	if request.SessionsOnly && request.Holder != "" {
		return nil, newInvalidError("sessions_only excludes holder")
	} else if request.SessionsOnly {
		list = s.backend.ListSessions
	}
	leases, token, err := readFilteredPage(ctx, s, request, list, func(lease client.LeaseInfo) (*api.LeaseInfo, string) {
		return newLeaseInfo(lease), lease.Key
	})
	return &api.ListLeasesResponse{Leases: leases, NextPageToken: token}, err
}

// filteredListMessage is a request for one page of some of the keys with a prefix.
type filteredListMessage interface {
	pagedMessage
	GetLimit() uint32
	GetKeysOnly() bool
}

// readFilteredPage returns the page of list that request describes. convert returns an item's message and its key.
func readFilteredPage[Item any, Message interface{ SizeVT() int }](ctx context.Context, s *service, request filteredListMessage,
	list func(context.Context, string, client.ListOptions) iter.Seq2[Item, error], convert func(Item) (Message, string),
) (page []Message, nextPageToken string, _ error) {
	prefix, lastKey, err := authorizePage(ctx, request, api.Operation_OPERATION_LIST)
	if err != nil {
		return nil, "", err
	}
	ctx, proxy, release, err := s.admitList(ctx, prefix)
	if err != nil {
		return nil, "", err
	}
	defer release()
	pageBytes, limit := 0, getPageLimit(request.GetLimit())
	for item, err := range list(ctx, prefix, client.ListOptions{StartAfter: lastKey, Limit: limit, KeysOnly: request.GetKeysOnly(), Proxy: proxy}) {
		if err != nil {
			return nil, "", err
		}
		message, key := convert(item)
		if pageBytes += message.SizeVT(); pageBytes > maxPageBytes {
			break
		}
		page, lastKey = append(page, message), key
	}
	if pageBytes > maxPageBytes || len(page) == limit {
		nextPageToken = encodeKeyToken(lastKey)
	}
	return page, nextPageToken, nil
}

func newLeaseInfo(lease client.LeaseInfo) *api.LeaseInfo {
	return &api.LeaseInfo{
		Entry: newEntry(lease.Record),
		State: api.LeaseInfo_State(api.LeaseInfo_State_value[strings.ToUpper(string(lease.State))]),
		Times: &api.LeaseTimes{
			RemainingMs: uint32(lease.Remaining.Milliseconds()), AgeMs: lease.Age.Milliseconds(),
			AcquiredAtMs: encodeUnixTime(lease.AcquiredAt), EndedAtMs: encodeUnixTime(lease.EndedAt),
		},
	}
}

// encodeUnixTime returns 0 for the zero time.
func encodeUnixTime(instant time.Time) int64 { return max(instant.UnixMilli(), 0) }

// pagedMessage is a request for one page of the keys with a prefix.
type pagedMessage interface {
	GetPrefix() string
	GetPrefixBytes() []byte
	GetPageToken() string
}

// encodeKeyToken returns the page token that continues after lastKey.
func encodeKeyToken(lastKey string) string {
	return base64.RawURLEncoding.EncodeToString([]byte(lastKey))
}

// authorizePage returns the range of message if the sender may run operation on every key with its prefix.
func authorizePage(
	ctx context.Context, message pagedMessage, operation api.Operation,
) (prefix, startAfter string, _ error) {
	prefix, err := chooseKey("prefix", message.GetPrefix(), message.GetPrefixBytes())
	if err != nil {
		return "", "", err
	}
	lastKey, err := base64.RawURLEncoding.DecodeString(message.GetPageToken())
	if err != nil {
		return "", "", newInvalidError("page_token %.100q is not a next_page_token", message.GetPageToken())
	}
	return prefix, string(lastKey), authorize(ctx, &api.Request{Operation: operation, Key: []byte(prefix)})
}
