//! The part of the mesh that plans are made from, and shortest paths in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::iter::successors;
use std::ops::Range;

use itertools::Itertools;
use scree_base::NodeId;

/// Nodes are numbered from 0, starting with the origin and the far end.
pub type Vertex = usize;
/// A link, crossed one way. Its two ways differ in the lowest bit.
pub type Edge = usize;
pub const ORIGIN: Vertex = 0;
pub const GOAL: Vertex = 1;

#[derive(Debug, Default)]
pub struct Graph {
    /// By vertex.
    pub names: Vec<NodeId>,
    pub next_hops: Vec<Vec<Edge>>,
    /// All those again end to end, with their heads, so that a search reads them in one sweep. Then the heads' names.
    steps: Vec<Step>,
    step_names: Vec<NodeId>,
    /// By vertex, where its own begin in those two, and then where they end.
    first_steps: Vec<u32>,
    /// By edge.
    pub head: Vec<Vertex>,
    /// By [`NodeId::index`].
    vertices: Vec<Option<u32>>,
}

#[derive(Debug)]
struct Step {
    edge: u32,
    head: u32,
}

/// For each vertex and edge of one graph, the same in another.
pub struct Renumbering {
    vertices: Vec<Option<Vertex>>,
    edges: Vec<Option<Edge>>,
}

/// Each vertex's distance from an endpoint, and its edge toward that endpoint.
#[derive(Debug, Default)]
pub struct Tree {
    pub distance: Vec<f64>,
    next: Vec<Option<Edge>>,
}

/// Dijkstra's search from an endpoint. The caller offers the edges of each vertex that it advances to.
///
/// Given the `guide` of a cheaper tree from the other endpoint, it works out only the path to there (A*).
pub struct Sweep<'a> {
    pub tree: Tree,
    guide: Option<&'a Tree>,
    other_end: Vertex,
    open: BinaryHeap<Reverse<u128>>,
    /// The distance of the vertex in hand.
    here: f64,
}

impl Graph {
    pub fn new(ends: [NodeId; 2], links: impl IntoIterator<Item = (NodeId, NodeId)>) -> Graph {
        let mut graph = Graph::default();
        let _ = ends.map(|end| graph.add(end));
        for (one, other) in links.into_iter().map(|(a, b)| (a.min(b), a.max(b))).sorted_unstable().dedup() {
            for (tail, head) in [(one, other), (other, one)] {
                let (tail, head) = (graph.add(tail), graph.add(head));
                graph.next_hops[tail].push(graph.head.len());
                graph.head.push(head);
            }
        }
        for edges in &graph.next_hops {
            graph.first_steps.push(graph.steps.len() as u32);
            graph.steps.extend(edges.iter().map(|&edge| Step { edge: edge as u32, head: graph.head[edge] as u32 }));
            graph.step_names.extend(edges.iter().map(|&edge| graph.names[graph.head[edge]]));
        }
        graph.first_steps.push(graph.steps.len() as u32);
        graph
    }

    pub fn tail(&self, edge: Edge) -> Vertex {
        self.head[edge ^ 1]
    }

    pub fn ends(&self, edge: Edge) -> [NodeId; 2] {
        [self.tail(edge), self.head[edge]].map(|vertex| self.names[vertex])
    }

    pub fn vertex(&self, name: NodeId) -> Option<Vertex> {
        self.vertices.get(name.index())?.map(|vertex| vertex as Vertex)
    }

    /// Next hops are in order of the neighbour's name.
    pub fn edge(&self, from: NodeId, to: NodeId) -> Option<Edge> {
        let places = self.step_places(self.vertex(from)?);
        Some(self.steps[places.start + self.step_names[places].binary_search(&to).ok()?].edge as Edge)
    }

    /// The vertex's edges, each with its head.
    pub fn steps(&self, vertex: Vertex) -> impl Iterator<Item = (Edge, Vertex)> {
        self.steps[self.step_places(vertex)].iter().map(|it| (it.edge as Edge, it.head as Vertex))
    }

    /// The edges from the origin over these nodes, as far as the graph has them.
    pub fn follow(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<Edge> {
        self.follow_along(&[], nodes)
    }

    /// The same, and quicker as far as they keep to this plan.
    pub fn follow_along(&self, plan: &[Edge], nodes: impl IntoIterator<Item = NodeId>) -> Vec<Edge> {
        let hops = [self.names[ORIGIN]].into_iter().chain(nodes).tuple_windows().enumerate();
        let planned = |place: usize, ends| plan.get(place).copied().filter(|&edge| self.ends(edge) == ends);
        hops.map_while(|(place, (from, to))| planned(place, [from, to]).or_else(|| self.edge(from, to))).collect()
    }

    /// Whether the edges lead from the origin to the far end, and to no vertex twice.
    pub fn is_path(&self, edges: &[Edge]) -> bool {
        let end = edges.iter().try_fold(ORIGIN, |vertex, &edge| (self.tail(edge) == vertex).then(|| self.head[edge]));
        end == Some(GOAL) && edges.iter().map(|&edge| self.tail(edge)).chain([GOAL]).all_unique()
    }

    pub fn relays(&self, path: &[Edge]) -> Vec<NodeId> {
        path.iter().map(|&edge| self.names[self.head[edge]]).filter(|node| node.is_relay()).collect()
    }

    /// The same as vertices.
    pub fn vertices(&self, path: &[Edge]) -> Vec<Vertex> {
        path.iter().map(|&edge| self.head[edge]).filter(|&vertex| vertex > GOAL).collect()
    }

    pub fn renumbering(&self, other: &Graph) -> Renumbering {
        let edges = (0..self.head.len()).map(|edge| self.ends(edge)).map(|[from, to]| other.edge(from, to)).collect();
        Renumbering { vertices: self.names.iter().map(|&name| other.vertex(name)).collect(), edges }
    }

    /// The cheapest ways from the endpoint `root`. `price` is asked about edges that point toward the far end.
    pub fn tree(&self, root: Vertex, price: impl FnMut(Edge) -> f64) -> Tree {
        self.tree_over(|_| true, root, price)
    }

    /// The same over only the edges that pass a test, which is to be much cheaper than their price.
    pub fn tree_over(&self, is_usable: impl Fn(Edge) -> bool, root: Vertex, price: impl FnMut(Edge) -> f64) -> Tree {
        self.grow_tree((root, None), is_usable, |_| {}, price)
    }

    /// The same, but only until it has the way to a target. `prepare` sees each vertex's edges before they are priced.
    pub fn grow_tree(
        &self,
        (root, target): (Vertex, Option<Vertex>),
        is_usable: impl Fn(Edge) -> bool,
        prepare: impl Fn(&[(Edge, Vertex)]),
        mut price: impl FnMut(Edge) -> f64,
    ) -> Tree {
        let (mut sweep, mut steps) = (Sweep::new(self, root, None), Vec::new());
        while let Some(vertex) = sweep.advance().filter(|&vertex| Some(vertex) != target) {
            steps.clear();
            self.select_steps(vertex, &mut steps, |edge, peer| is_usable(edge ^ root) & sweep.is_nearer(peer, 0.0));
            prepare(&steps);
            steps.iter().for_each(|&(edge, peer)| sweep.offer(edge, peer, price(edge ^ root)));
        }
        sweep.tree
    }

    /// Adds the vertex's edges that pass a test, each with its head. No processor could predict that, so it takes no branch.
    pub fn select_steps(&self, vertex: Vertex, steps: &mut Vec<(Edge, Vertex)>, test: impl Fn(Edge, Vertex) -> bool) {
        let step = |it: &Step| (it.edge as Edge, it.head as Vertex);
        for neighbours in self.steps[self.step_places(vertex)].chunks(u64::BITS as usize) {
            let passes = neighbours.iter().map(step).map(|(edge, peer)| u64::from(test(edge, peer)));
            let mut places = passes.rfold(0, |places, passes| places << 1 | passes);
            while let Some(neighbour) = neighbours.get(places.trailing_zeros() as usize) {
                steps.push(step(neighbour));
                places &= places - 1;
            }
        }
    }

    fn step_places(&self, vertex: Vertex) -> Range<usize> {
        self.first_steps[vertex] as usize..self.first_steps[vertex + 1] as usize
    }

    fn add(&mut self, name: NodeId) -> Vertex {
        self.vertices.resize(self.vertices.len().max(name.index() + 1), None);
        let vertex = self.vertices[name.index()].get_or_insert_with(|| {
            self.names.push(name);
            self.next_hops.push(Vec::new());
            self.names.len() as u32 - 1
        });
        *vertex as Vertex
    }
}

impl<'a> Sweep<'a> {
    pub fn new(graph: &Graph, root: Vertex, guide: Option<&'a Tree>) -> Sweep<'a> {
        let tree = Tree { distance: vec![f64::INFINITY; graph.names.len()], next: vec![None; graph.names.len()] };
        let mut sweep = Sweep { tree, guide, other_end: root ^ 1, open: BinaryHeap::new(), here: 0.0 };
        sweep.tree.distance[root] = 0.0;
        sweep.open.push(sweep.entry(root));
        sweep
    }

    pub fn advance(&mut self) -> Option<Vertex> {
        loop {
            let top = self.open.pop()?;
            let vertex = top.0 as Vertex;
            if vertex == self.other_end && self.guide.is_some() {
                return None;
            } else if vertex != self.other_end && top == self.entry(vertex) {
                self.here = self.tree.distance[vertex];
                return Some(vertex);
            }
        }
    }

    /// Whether an edge of this price would bring that vertex nearer.
    #[inline]
    pub fn is_nearer(&self, peer: Vertex, price: f64) -> bool {
        self.here + price < self.tree.distance[peer]
    }

    #[inline]
    pub fn offer(&mut self, edge: Edge, peer: Vertex, price: f64) {
        let price = price.max(0.0);
        if self.is_nearer(peer, price) && self.rest(peer).is_finite() {
            (self.tree.distance[peer], self.tree.next[peer]) = (self.here + price, Some(edge ^ 1));
            self.open.push(self.entry(peer));
        }
    }

    fn rest(&self, vertex: Vertex) -> f64 {
        self.guide.map_or(0.0, |guide| guide.distance[vertex])
    }

    /// Positive floats are ordered as their bits are, and one integer is compared without a branch.
    fn entry(&self, vertex: Vertex) -> Reverse<u128> {
        Reverse(u128::from((self.tree.distance[vertex] + self.rest(vertex)).to_bits()) << 64 | vertex as u128)
    }
}

impl Tree {
    /// The edges from a vertex to the root.
    pub fn to_root(&self, graph: &Graph, vertex: Vertex) -> impl Iterator<Item = Edge> {
        successors(self.next[vertex], |&edge| self.next[graph.head[edge]])
    }

    pub fn path_to(&self, graph: &Graph, vertex: Vertex) -> Vec<Edge> {
        let mut edges = self.to_root(graph, vertex).map(|edge| edge ^ 1).collect_vec();
        edges.reverse();
        edges
    }
}

impl Renumbering {
    pub fn vertex(&self, vertex: Vertex) -> Option<Vertex> {
        self.vertices[vertex]
    }

    pub fn edge(&self, edge: Edge) -> Option<Edge> {
        self.edges[edge]
    }

    /// Turns a table of the other graph into one of this.
    pub fn take_vertices<T: Clone + Default>(&self, table: &mut Vec<T>) {
        *table = carry(&self.vertices, table);
    }

    pub fn take_edges<T: Clone + Default>(&self, table: &mut Vec<T>) {
        *table = carry(&self.edges, table);
    }
}

fn carry<T: Clone + Default>(places: &[Option<usize>], table: &[T]) -> Vec<T> {
    places.iter().map(|place| place.map(|place| table[place].clone()).unwrap_or_default()).collect()
}
