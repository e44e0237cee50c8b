//! A hash map whose clones share most of their entries.

use std::{hash::Hash, ops::Index, sync::Arc};

use foldhash::HashMap;

/// A clone copies at most this many entries, and one change in so many copies all.
const MAX_RECENT_COUNT: usize = 256;

/// A shared map, and the changes that this clone has made to it.
#[derive(Clone, Debug)]
pub(crate) struct LayeredMap<K, V> {
    base: Arc<HashMap<K, V>>,
    /// `None` removes an entry of `base`.
    recent: HashMap<K, Option<V>>,
}

impl<K: Copy + Eq + Hash, V: Clone> LayeredMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        match self.recent.get(key) {
            Some(value) => value.as_ref(),
            None => self.base.get(key),
        }
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// Iterates over the entries, in no order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let base = (self.base.iter()).filter(|(key, _)| !self.recent.contains_key(key));
        base.chain((self.recent.iter()).filter_map(|(key, value)| Some((key, value.as_ref()?))))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: K, value: V) {
        match self.merge_layers() {
            Some(base) => _ = base.insert(key, value),
            None => _ = self.recent.insert(key, Some(value)),
        }
    }

    pub fn remove(&mut self, key: &K) {
        match self.merge_layers() {
            Some(base) => _ = base.remove(key),
            None => _ = self.recent.insert(*key, None),
        }
    }

    /// Returns the value of `key`, which is the default if it had none.
    pub fn get_or_insert_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        if self.merge_layers().is_some() {
            return Arc::make_mut(&mut self.base).entry(key).or_default();
        }
        let value = self.recent.entry(key);
        (value.or_insert_with(|| self.base.get(&key).cloned())).get_or_insert_default()
    }

    /// Moves the changes into the base and returns that, unless it is shared and they are few.
    fn merge_layers(&mut self) -> Option<&mut HashMap<K, V>> {
        if self.recent.len() < MAX_RECENT_COUNT && Arc::strong_count(&self.base) > 1 {
            return None;
        }
        let base = Arc::make_mut(&mut self.base);
        for (key, value) in std::mem::take(&mut self.recent) {
            match value {
                Some(value) => base.insert(key, value),
                None => base.remove(&key),
            };
        }
        Some(base)
    }
}

impl<K, V> Default for LayeredMap<K, V> {
    fn default() -> Self {
        Self {
            base: Arc::default(),
            recent: HashMap::default(),
        }
    }
}

impl<K: Copy + Eq + Hash, V: Clone> Index<&K> for LayeredMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has the key")
    }
}

impl<K: Eq + Hash, V> FromIterator<(K, V)> for LayeredMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        Self {
            base: Arc::new(entries.into_iter().collect()),
            recent: HashMap::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn each_clone_keeps_its_own_entries() {
        let mut versions = vec![(LayeredMap::<u32, u32>::default(), BTreeMap::new())];
        for step in 0..3000u32 {
            let (mut map, mut expected) = versions[versions.len() - 1].clone();
            let key = step.wrapping_mul(2_654_435_761) % 401;
            match step % 3 {
                0 => _ = (map.insert(key, step), expected.insert(key, step)),
                1 => _ = (map.remove(&key), expected.remove(&key)),
                _ => {
                    *map.get_or_insert_default(key) += 1;
                    *expected.entry(key).or_default() += 1;
                }
            }
            assert_eq!(map.get(&key), expected.get(&key));
            versions.push((map, expected));
        }
        for (map, expected) in versions {
            assert_eq!(map.iter().count(), expected.len());
            assert!(
                map.iter()
                    .all(|(key, value)| expected.get(key) == Some(value))
            );
        }
    }
}
