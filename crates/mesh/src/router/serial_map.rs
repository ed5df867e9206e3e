//! A map for serials, which mostly come in a row and leave in that order. Each acknowledgement looks up dozens.

use std::collections::VecDeque;
use std::ops::Index;

#[derive(Debug)]
pub struct SerialMap<T> {
    /// In order, each with its value in the same place.
    serials: VecDeque<u64>,
    values: VecDeque<Box<T>>,
}

impl<T> SerialMap<T> {
    pub fn get(&self, serial: &u64) -> Option<&T> {
        Some(&self.values[self.place(*serial).ok()?])
    }

    pub fn get_mut(&mut self, serial: &u64) -> Option<&mut T> {
        let place = self.place(*serial).ok()?;
        Some(&mut self.values[place])
    }

    pub fn insert(&mut self, serial: u64, value: T) {
        match self.place(serial) {
            Ok(place) => *self.values[place] = value,
            Err(place) => {
                self.serials.insert(place, serial);
                self.values.insert(place, Box::new(value));
            }
        }
    }

    pub fn remove(&mut self, serial: &u64) {
        if let Ok(place) = self.place(*serial) {
            self.serials.remove(place);
            self.values.remove(place);
        }
    }

    /// The lowest first.
    pub fn iter(&self) -> impl Iterator<Item = (&u64, &T)> {
        self.serials.iter().zip(self.values.iter().map(Box::as_ref))
    }

    pub fn before(&self, serial: u64) -> impl DoubleEndedIterator<Item = (&u64, &T)> {
        let (Ok(place) | Err(place)) = self.place(serial);
        self.serials.range(..place).zip(self.values.range(..place).map(Box::as_ref))
    }

    pub fn keys(&self) -> impl Iterator<Item = &u64> {
        self.serials.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut().map(Box::as_mut)
    }

    /// Where it is, or would be. That takes no search unless one of the later serials is missing.
    fn place(&self, serial: u64) -> Result<usize, usize> {
        let count = self.serials.len();
        let later = self.serials.back().and_then(|last| last.checked_sub(serial)).ok_or(count)?;
        let guess = (count as u64 - 1).saturating_sub(later) as usize;
        if self.serials[guess] == serial { Ok(guess) } else { self.serials.binary_search(&serial) }
    }
}

impl<T> Default for SerialMap<T> {
    fn default() -> SerialMap<T> {
        SerialMap { serials: VecDeque::new(), values: VecDeque::new() }
    }
}

impl<T> Index<&u64> for SerialMap<T> {
    type Output = T;

    fn index(&self, serial: &u64) -> &T {
        self.get(serial).expect("the serial is in the map")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_behaves_as_an_ordered_map(steps in prop::collection::vec((0..24u64, any::<Option<u8>>()), 0..100)) {
            let (mut map, mut model) = (SerialMap::default(), BTreeMap::new());
            for (serial, value) in steps {
                match value {
                    Some(value) => (map.insert(serial, value), model.insert(serial, value)),
                    None => (map.remove(&serial), model.remove(&serial)),
                };
                prop_assert!(map.iter().eq(&model));
                for serial in (0..25).chain([u64::MAX]) {
                    prop_assert_eq!(map.get(&serial), model.get(&serial));
                    prop_assert!(map.before(serial).rev().eq(model.range(..serial).rev()));
                }
            }
        }
    }
}
