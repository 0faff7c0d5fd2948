package fsm

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// The leader asks a node for its stored registry when a report suggests that the controller has lost a record.

// registryExchange is the state of those requests to one node.
type registryExchange struct {
	// answeredRevision is the revision at the node's last answer.
	answeredRevision uint64
	// departureDigest is that of the report with the last answer.
	departureDigest uint64
	// hasOtherRemovals is set if the node's last report had other removed nodes than the registry.
	hasOtherRemovals bool
}

// reconcileRegistry proposes what the registry lacks of the one in report, or asks for that one.
// The registry need not have the node or its incarnation.
func (r *registrar) reconcileRegistry(address string, report *wire.Report) {
	switch {
	case report.Registry.GetOwn() != nil && report.Register != nil:
		r.proposeAdoptions(report)
	case r.needsRegistry(report):
		r.messenger.send(address, &wire.Envelope{AsksForRegistry: true})
	}
}

func (r *registrar) needsRegistry(report *wire.Report) bool {
	n := r.FindNode(report.Node)
	if n == nil || report.Incarnation > n.Info.Incarnation {
		return true
	}
	// The answer to the previous report has told the node of the removals that it lacked.
	exchange := r.exchanges.Get(n)
	hadOtherRemovals := exchange.hasOtherRemovals
	exchange.hasOtherRemovals = report.RemovedDigest != r.RemovedDigest
	return report.Incarnation == n.Info.Incarnation && !n.Info.IsRemoved && (n.Nonce == 0 || report.DrainRevision > n.Info.DrainRevision ||
		report.DepartureDigest != exchange.departureDigest || hadOtherRemovals && exchange.hasOtherRemovals ||
		r.HasPlaceholderAfter(exchange.answeredRevision) || exchange.answeredRevision == 0 && r.Identity.IsRecovered())
}

func (r *registrar) proposeAdoptions(report *wire.Report) {
	registry, register := detach(report.Registry), detach(report.Register)
	n := r.FindNode(registry.Own.Node)
	if n != nil {
		exchange := r.exchanges.Get(n)
		exchange.answeredRevision, exchange.departureDigest = r.Revision, report.DepartureDigest
	}
	records := []*wire.NodeRecord{{
		Info: registry.Own, Rack: register.Rack, Machine: register.Machine, HttpAddress: register.HttpAddress, Nonce: register.Nonce,
	}}
	for _, departure := range report.Departures {
		if n != nil && n.LacksDeparture(departure) {
			records[0].Departures = append(records[0].Departures, detach(departure))
		}
	}
	for _, info := range registry.Others {
		records = append(records, &wire.NodeRecord{Info: info})
	}
	for _, record := range records {
		r.proposer.ObserveRevision(record.Info.Revision)
		if r.LacksNodeRecord(record) || len(record.Departures) > 0 {
			command := r.proposer.GetCommand()
			command.NodeAdoptions = append(command.NodeAdoptions, record)
		}
	}
}

// mustAwaitReports reports whether register must wait for what other nodes' reports can show.
func (r *registrar) mustAwaitReports(register *wire.Register) bool {
	if register.Stored != nil {
		return false
	}
	// The node's disk is empty. Only its peers can know its last incarnation, and an ID from before cluster version 4.
	n := r.NodesByName[register.Name]
	switch {
	case r.health.HasAwaitedReports():
		return false
	case n == nil:
		return r.Identity.IsRecovered()
	default:
		return slices.ContainsFunc(r.Nodes, func(other *state.Node) bool { return other != n && r.health.IsAwaited(other) })
	}
}
