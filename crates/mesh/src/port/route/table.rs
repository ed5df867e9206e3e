//! Values for a few of the mesh's nodes or links, packed so that copying or walking them costs nothing for the rest.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

/// Where in a table a value lies. Place 0 answers for every index that has none.
pub type Place = u32;

/// Indexed like a vector over the whole mesh. Copies share their numbering until one of them gains or loses an entry,
/// and that then costs a pass over the mesh: let go of the copies first.
#[derive(Clone, Debug)]
pub struct Table<T> {
    numbering: Arc<Numbering>,
    pub by_place: Vec<T>,
}

#[derive(Clone, Debug)]
struct Numbering {
    places: Vec<Place>,
    /// By place.
    holders: Vec<Option<u32>>,
    vacant: Vec<Place>,
}

impl<T: Clone> Table<T> {
    /// Every index below `range` reads as `absent`.
    pub fn new(range: usize, absent: T) -> Table<T> {
        let numbering = Numbering { places: vec![0; range], holders: vec![None], vacant: Vec::new() };
        Table { numbering: Arc::new(numbering), by_place: vec![absent] }
    }

    /// Leaves an entry that is already there as it is.
    pub fn admit(&mut self, index: usize, value: impl FnOnce() -> T) -> &mut T {
        if !self.contains(index) {
            let numbering = Arc::make_mut(&mut self.numbering);
            let place = numbering.vacant.pop().map_or(self.by_place.len(), |place| place as usize);
            if place == self.by_place.len() {
                numbering.holders.push(None);
                self.by_place.push(self.by_place[0].clone());
            }
            (numbering.places[index], numbering.holders[place]) = (place as Place, Some(index as u32));
            self.by_place[place] = value();
        }
        &mut self[index]
    }

    pub fn remove(&mut self, index: usize) -> Option<T> {
        let place = Some(self.place(index)).filter(|&place| place != 0)?;
        let numbering = Arc::make_mut(&mut self.numbering);
        (numbering.places[index], numbering.holders[place as usize]) = (0, None);
        numbering.vacant.push(place);
        let absent = self.by_place[0].clone();
        Some(std::mem::replace(&mut self.by_place[place as usize], absent))
    }
}

impl<T> Table<T> {
    pub fn len(&self) -> usize {
        self.by_place.len() - 1 - self.numbering.vacant.len()
    }

    pub fn contains(&self, index: usize) -> bool {
        self.place(index) != 0
    }

    pub fn place(&self, index: usize) -> Place {
        self.numbering.places[index]
    }

    pub fn holder(&self, place: Place) -> Option<usize> {
        self.numbering.holders[place as usize].map(|index| index as usize)
    }

    /// In order of place.
    pub fn indices(&self) -> impl Iterator<Item = usize> {
        self.numbering.holders.iter().flatten().map(|&index| index as usize)
    }

    /// A table of one value for the same entries.
    pub fn filled<U: Clone>(&self, value: U) -> Table<U> {
        Table { numbering: self.numbering.clone(), by_place: vec![value; self.by_place.len()] }
    }

    /// A table of other values for the same entries.
    pub fn project<U: Clone>(&self, absent: U, mut value: impl FnMut(usize) -> U) -> Table<U> {
        let at = |holder: &Option<u32>| holder.map_or_else(|| absent.clone(), |index| value(index as usize));
        Table { numbering: self.numbering.clone(), by_place: self.numbering.holders.iter().map(at).collect() }
    }
}

impl<T> Index<usize> for Table<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.by_place[self.place(index) as usize]
    }
}

/// Writing to an absent entry changes what all of them read as. That suits costs, which only rise from infinity.
impl<T> IndexMut<usize> for Table<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        let place = self.place(index);
        &mut self.by_place[place as usize]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn it_reads_as_a_map_would_and_reuses_its_places() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let (mut table, mut model, mut len_max) = (Table::new(50, 0), BTreeMap::new(), 0);
        for value in 1..5000 {
            let index = rng.random_range(0..50);
            if rng.random() {
                assert_eq!(table.admit(index, || value), model.entry(index).or_insert(value));
            } else {
                assert_eq!(table.remove(index), model.remove(&index));
            }
            len_max = len_max.max(model.len());
            assert!((0..50).all(|index| table[index] == model.get(&index).copied().unwrap_or(0)));
            assert_eq!((table.len(), table.by_place.len()), (model.len(), len_max + 1));
        }
    }
}
