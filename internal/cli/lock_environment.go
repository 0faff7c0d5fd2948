package cli

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/epochkv/epochkv/client"
)

// The variables that lock sets for its command.
const (
	tokenVariable       = environmentPrefix + "TOKEN"
	lockKeyVariable     = environmentPrefix + "LOCK_KEY"
	lockClusterVariable = environmentPrefix + "LOCK_CLUSTER_ID"
)

// getLockEnvironment returns the environment of a command that runs under lease.
// It omits the variables that share the key, which would let a nested lock of another key admit several holders.
func getLockEnvironment(lease *client.Lease) []string {
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, environmentPrefix+"SHARED=") || strings.HasPrefix(entry, environmentPrefix+"PERMITS=")
	})
	return append(environment, tokenVariable+"="+strconv.FormatUint(lease.Token(), 10), lockKeyVariable+"="+lease.Key(),
		fmt.Sprintf("%s=%016x", lockClusterVariable, lease.ClusterID()))
}

// restrictInheritedToken limits a command without --token to the key and the cluster of an enclosing lock.
// Tokens are unique only within a key, so elsewhere the lock's token could match another holder's.
func (g *globals) restrictInheritedToken(arguments []string, lookupEnv func(string) (string, bool)) error {
	lockKey, _ := lookupEnv(lockKeyVariable)
	if lockKey == "" {
		return nil
	}
	requestedCluster := g.clusterID
	lockCluster, _ := lookupEnv(lockClusterVariable)
	if err := g.clusterID.Set(lockCluster); err != nil {
		return fmt.Errorf("variable %s: %w", lockClusterVariable, err)
	}
	if len(arguments) == 0 || arguments[0] != lockKey || requestedCluster != 0 && requestedCluster != g.clusterID {
		return fmt.Errorf("missing --token: %s applies only to the enclosing lock's key %.100q in cluster %s",
			tokenVariable, lockKey, lockCluster)
	}
	return nil
}
