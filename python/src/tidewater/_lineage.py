"""Which cluster a client belongs to, and which others it may enter.

An address that a name once had may have passed to a stranger. So a new connection to one must show
the client's own cluster or a successor, unless a look-up then gives that address again. A learnt
node must always show one of those.
"""

from ._failures import Failure
from ._nodes import Node, Nodes

# The header in which a restored cluster names its generation, as text that sorts by age. It ends
# with the id of the first cluster of its line.
GENERATION = "tidewater-generation"
# The id of a cluster that has rejected the question.
UNKNOWN = ""


class Lineage:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        # The cluster that last answered a call, and the newest generation that any has named.
        self._cluster, self.generation = UNKNOWN, ""

    def doubts(self, node: Node) -> bool:
        """Tells whether a new connection to a node must show its cluster."""
        return (node.is_of_name or node.endpoint.is_learnt) and self._cluster != UNKNOWN

    def admit(self, node: Node, cluster: str, generation: str = "") -> None:
        """Raises Failure unless the client may use a node that has shown this cluster."""
        line = self.generation.partition("-")[2] or f"{int(self._cluster):016x}"
        if cluster == self._cluster or generation.endswith(f"-{line}"):
            node.confirmed = None
        elif not self._nodes.is_still_named(node, cluster):
            raise Failure("it may belong to another cluster by now", is_refusal=True)

    def note(self, cluster: str, generation: str) -> None:
        self._cluster = cluster if cluster.isdecimal() else self._cluster
        self.generation = max(self.generation, generation)
