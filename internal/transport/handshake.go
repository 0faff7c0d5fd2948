package transport

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// MaxHelloBytes bounds the payload of a connection's first frame.
const MaxHelloBytes = 1024

// MinGreetingVersion is the first protocol version that has a greeting.
const MinGreetingVersion = 2

// getMinVersion returns the lowest protocol version of a connection. Members speak every version, so that a process
// beside one of a release before ids.OldestSupportedRelease learns that it must exit.
func getMinVersion(memberName string) uint32 {
	if memberName != "" {
		return 1
	}
	return api.ProtocolVersion
}

// NewHello returns the first frame of the Dialer's connections.
func (d Dialer) NewHello() *api.Hello {
	return &api.Hello{
		ProtocolVersion: getMinVersion(d.MemberName), MaxProtocolVersion: api.MaxProtocolVersion,
		MemberName: d.MemberName, WantsTicket: d.WantsTicket,
		ExpectedMemberName: d.ExpectedMemberName, ExpectedAddress: d.ExpectedAddress, ExpectedClusterId: d.ExpectedClusterID,
		ReturnAddress: d.ReturnAddress, IsGateway: d.IsRelay || d.ConnectLocally != nil,
	}
}

// NewLinkDialer returns the Dialer with which the member memberName of clusterID opens channel to address.
func NewLinkDialer(memberName string, clusterID uint64, address string, channel host.Channel) Dialer {
	if channel == host.ChannelDiscovery {
		return Dialer{MemberName: memberName}
	}
	return Dialer{MemberName: memberName, ExpectedAddress: address, ExpectedClusterID: clusterID}
}

// IsLinkVerified reports whether greeting is from the member of clusterID that advertises address.
func IsLinkVerified(greeting *api.Greeting, clusterID uint64, address string) bool {
	return clusterID != 0 && greeting.GetClusterId() == clusterID && greeting.GetAddress() == address
}

// ParseHello decodes a connection's first payload, and checks that the dialer and this server share a protocol version.
func ParseHello(payload []byte) (*api.Hello, error) {
	hello := &api.Hello{}
	if err := hello.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("the first frame is not a Hello: %w", err)
	}
	switch version := chooseVersion(hello); {
	case version < getMinVersion(hello.MemberName):
		return nil, fmt.Errorf("protocol version %d is not supported: upgrade the program that has connected to epochkv %s or later",
			version, ids.OldestSupportedRelease)
	case version < hello.ProtocolVersion:
		return nil, fmt.Errorf("protocol version %d is not supported: this server speaks up to version %d",
			hello.ProtocolVersion, api.MaxProtocolVersion)
	}
	return hello, nil
}

// chooseVersion returns the lower of the dialer's and this server's highest versions.
func chooseVersion(hello *api.Hello) uint32 {
	return min(max(hello.ProtocolVersion, hello.MaxProtocolVersion), api.MaxProtocolVersion)
}

// NewGreeting returns the answer to hello of the member memberName, whose clusterID is 0 if it is in no cluster yet.
func NewGreeting(hello *api.Hello, memberName, address string, clusterID uint64) *api.Greeting {
	return &api.Greeting{ProtocolVersion: chooseVersion(hello), MemberName: memberName, Address: address, ClusterId: clusterID}
}

// CheckRecipient returns an error if hello expects another member or cluster than greeting names.
// A cluster ID of 0, on either side, matches every cluster.
func CheckRecipient(hello *api.Hello, greeting *api.Greeting) error {
	name, clusterID := greeting.GetMemberName(), greeting.GetClusterId()
	if hello.ExpectedClusterId != 0 && clusterID != 0 && hello.ExpectedClusterId != clusterID {
		return fmt.Errorf("reached %q of cluster %016x, expected cluster %016x", name, clusterID, hello.ExpectedClusterId)
	}
	if hello.ExpectedMemberName != "" && hello.ExpectedMemberName != name {
		return fmt.Errorf("reached %q, expected %q", name, hello.ExpectedMemberName)
	}
	if address := greeting.GetAddress(); hello.ExpectedAddress != "" && hello.ExpectedAddress != address {
		return fmt.Errorf("reached %q, which advertises %q, expected the member that advertises %q",
			name, address, hello.ExpectedAddress)
	}
	return nil
}

// IsGreeting reports whether response accepts the connection. Any other response whose CallId is 0 is a rejection.
func IsGreeting(response *api.Response) bool {
	return response.CallId == 0 && response.Status == api.Status_STATUS_OK && response.Greeting != nil
}

// ReadResponse blocks until it can return the next response or rejection from reader. It skips the greeting.
func ReadResponse(reader *frame.Reader) (*api.Response, error) {
	response, err := ReadResponseOrGreeting(reader)
	if err == nil && IsGreeting(response) {
		return ReadResponseOrGreeting(reader)
	}
	return response, err
}

// ReadResponseOrGreeting blocks until it can decode the next frame from reader.
func ReadResponseOrGreeting(reader *frame.Reader) (*api.Response, error) {
	payload, err := reader.ReadFrame()
	if err != nil {
		return nil, err
	}
	response := &api.Response{}
	if err := response.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decoding a response of %d bytes: %w", len(payload), err)
	}
	return response, nil
}
