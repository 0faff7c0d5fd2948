package etcdcompat

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// keyNames has at most 12 elements, because etcd's sort keeps the order of equal keys only up to that length.
var keyNames = []string{"\x00", "a", "a/", "a/1", "a/2", "a0", "b", "b/{x}", "b/\xff", "c", "}{", "\xff\xff"}

// generator draws requests. Some are invalid.
type generator struct {
	*rand.Rand
	// revision is the present one.
	revision int64
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) isDrawn(probability float64) bool { return g.Float64() < probability }

func (g *generator) drawKey() []byte {
	if g.isDrawn(0.003) {
		return nil
	}
	return []byte(pick(g, keyNames...))
}

func (g *generator) drawRangeEnd(probability float64) []byte {
	if !g.isDrawn(probability) {
		return nil
	}
	return pick(g, g.drawKey(), g.drawKey(), []byte{0})
}

// drawValue sometimes returns one that does not fit into the result of a write, or of one read.
func (g *generator) drawValue() []byte {
	if g.isDrawn(0.05) {
		return bytes.Repeat([]byte{byte(g.IntN(256))}, pick(g, 3<<10, 3<<10, 20<<10, 20<<10, 400<<10))
	}
	return pick(g, nil, []byte("x"), []byte("y"), fmt.Append(nil, g.IntN(1000)))
}

func (g *generator) drawLease() int64 { return pick[int64](g, 1, 1, 2, 2, 3, -4) }

// drawRevision returns 0 unless probability is drawn. Most other results are recent.
func (g *generator) drawRevision(probability float64) int64 {
	if !g.isDrawn(probability) {
		return 0
	}
	return pick(g, g.revision-g.Int64N(6), g.revision-g.Int64N(60), g.revision+1-g.Int64N(3), g.Int64N(g.revision+3)-2)
}

func (g *generator) drawRange() *pb.RangeRequest {
	request := &pb.RangeRequest{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(0.7), Limit: pick[int64](g, 0, 0, 0, 1, 2, 5, -1), Revision: g.drawRevision(0.3),
		Serializable: g.isDrawn(0.2), KeysOnly: g.isDrawn(0.15), CountOnly: g.isDrawn(0.1),
		MinModRevision: g.drawRevision(0.05), MaxModRevision: g.drawRevision(0.05),
		MinCreateRevision: g.drawRevision(0.05), MaxCreateRevision: g.drawRevision(0.1),
	}
	if g.isDrawn(0.4) {
		request.SortOrder, request.SortTarget = pb.RangeRequest_SortOrder(g.IntN(3)), pb.RangeRequest_SortTarget(g.IntN(51)/10)
	}
	return request
}

func (g *generator) drawPut() *pb.PutRequest {
	request := &pb.PutRequest{Key: g.drawKey(), PrevKv: g.isDrawn(0.4), IgnoreValue: g.isDrawn(0.06), IgnoreLease: g.isDrawn(0.06)}
	if !request.IgnoreValue || g.isDrawn(0.1) {
		request.Value = g.drawValue()
	}
	if g.isDrawn(0.3) && (!request.IgnoreLease || g.isDrawn(0.1)) {
		request.Lease = g.drawLease()
	}
	return request
}

func (g *generator) drawDeletion() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.drawKey(), RangeEnd: g.drawRangeEnd(0.25), PrevKv: g.isDrawn(0.5)}
}

func (g *generator) drawComparison() *pb.Compare {
	comparison := &pb.Compare{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(0.2), Result: pb.Compare_CompareResult(g.IntN(4)), Target: pb.Compare_CompareTarget(g.IntN(5)),
	}
	operandTarget := comparison.Target
	if g.isDrawn(0.05) {
		operandTarget = pb.Compare_CompareTarget(g.IntN(6))
	}
	switch operandTarget {
	case pb.Compare_VERSION:
		comparison.TargetUnion = &pb.Compare_Version{Version: g.Int64N(4)}
	case pb.Compare_CREATE:
		comparison.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.drawRevision(0.6)}
	case pb.Compare_MOD:
		comparison.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.drawRevision(0.6)}
	case pb.Compare_VALUE:
		comparison.TargetUnion = &pb.Compare_Value{Value: pick(g, nil, []byte("x"), []byte("y"))}
	case pb.Compare_LEASE:
		comparison.TargetUnion = &pb.Compare_Lease{Lease: pick(g, 0, g.drawLease())}
	}
	return comparison
}

// drawTransaction draws no put that keeps a value or lease if mayKeep is false. etcd crashes on one whose key the same
// transaction has deleted.
func (g *generator) drawTransaction(depth int, mayKeep bool) *pb.TxnRequest {
	request := &pb.TxnRequest{Success: g.drawBranch(depth, mayKeep), Failure: g.drawBranch(depth, mayKeep)}
	for range g.IntN(3) {
		request.Compare = append(request.Compare, g.drawComparison())
	}
	for g.isDrawn(0.004) && len(request.Compare) < 126 {
		for count := pick(g, 126, 128, 129); len(request.Compare) < count; {
			request.Compare = append(request.Compare, g.drawComparison())
		}
	}
	return request
}

func (g *generator) drawBranch(depth int, mayKeep bool) (operations []*pb.RequestOp) {
	for range g.IntN(4) {
		operation := new(pb.RequestOp)
		switch choice := g.IntN(200); {
		case choice < 70:
			operation.Request = &pb.RequestOp_RequestRange{RequestRange: g.drawRange()}
		case choice < 150:
			put := g.drawPut()
			put.IgnoreValue, put.IgnoreLease = put.IgnoreValue && mayKeep, put.IgnoreLease && mayKeep
			operation.Request = &pb.RequestOp_RequestPut{RequestPut: put}
		case choice < 175 && !mayKeep:
			operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.drawDeletion()}
		case choice < 199 && depth < 3:
			operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.drawTransaction(depth+1, mayKeep)}
		case choice < 199:
			continue
		}
		operations = append(operations, operation)
	}
	return operations
}

func (g *generator) drawWatch() *pb.WatchCreateRequest {
	request := &pb.WatchCreateRequest{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(0.7), StartRevision: g.drawRevision(0.6), PrevKv: g.isDrawn(0.5),
		WatchId: pick[int64](g, 0, 0, 0, 3, 7, 100),
	}
	if g.isDrawn(0.2) {
		request.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(g.IntN(2))}
	}
	return request
}
