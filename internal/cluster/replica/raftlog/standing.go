package raftlog

import "google.golang.org/protobuf/proto"

// UncharteredLineage is the lineage of a cluster that was founded in formatGroups,
// which had no charters. It is lower, and so older, than any that is drawn.
const UncharteredLineage = 1

// Standing returns what the disk holds apart from its groups. It must not be changed.
func (l *Log) Standing() *Standing { return l.standing.Load() }

// Lineage names the founding that the disk's data comes from. It is 0 until the
// disk has a charter, and then never changes.
func (l *Log) Lineage() uint64 { return l.Standing().GetCharter().GetLineage() }

// amended returns the standing after some writes, or nil if none of them alters it.
func (l *Log) amended(writes []Write) (standing *Standing) {
	for _, write := range writes {
		if write.Amend == nil {
			continue
		}
		if standing == nil {
			standing = proto.CloneOf(l.Standing())
		}
		write.Amend(standing)
	}
	return standing
}
