//! A deserializer that reads nothing, and notes what a type asks it for.
//!
//! One pass makes one value, and so sees one variant of each enum. Passes are repeated until every variant has been seen.
//! A list, map or option gets one item while its items have more to show, and is empty afterwards. So a type that
//! refuses the invented items, as one with an invariant may, holds up the tracing only until they are known. If it
//! refuses the empty ones too, other small values are tried until it takes one.

use std::fmt::Write;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Far more than any stored type has variants.
const MOST_PASSES: usize = 10_000;

/// The shape of `T` as text, and the values that were made on the way.
pub fn explore<T: DeserializeOwned>() -> (String, Vec<T>) {
    let (mut root, mut samples) = (Node::named("record"), Vec::new());
    for _ in 0..MOST_PASSES {
        samples.extend(T::deserialize(Tracer { node: &mut root, within: &[] }));
        if root.is_known() {
            break;
        }
    }
    let mut text = String::new();
    root.print(0, &mut text);
    (text, samples)
}

#[derive(Clone, Default)]
struct Node {
    name: String,
    /// Empty until a pass gets here.
    what: String,
    parts: Vec<Node>,
    refusals: u64,
    /// Chooses a value, a length or a variant. 0 is the usual one.
    choice: usize,
    /// What the items of a list that is known already are traced into.
    copies: Vec<Node>,
}

impl Node {
    fn named(name: impl ToString) -> Node {
        Node { name: name.to_string(), ..Node::default() }
    }

    fn note(&mut self, what: &str, parts: impl IntoIterator<Item: ToString>) -> &mut [Node] {
        if self.what.is_empty() {
            (self.what, self.parts) = (what.into(), parts.into_iter().map(Node::named).collect());
        }
        &mut self.parts
    }

    fn is_known(&self) -> bool {
        !self.what.is_empty() && self.parts.iter().all(Node::is_known)
    }

    fn choose_anew(&mut self, seed: u64) {
        let draw = |salt: usize| xxh3_64_with_seed(&salt.to_le_bytes(), seed);
        self.choice = (draw(usize::MAX) % 8).saturating_sub(3) as usize;
        self.parts.iter_mut().enumerate().for_each(|(place, part)| part.choose_anew(draw(place)));
    }

    fn print(&self, indent: usize, text: &mut String) {
        let Node { name, what, parts, .. } = self;
        let what = if what.is_empty() { "not traced, since every value before it was refused" } else { what };
        let is_like_first = |part: &Node| part.parts.is_empty() && part.what == parts[0].what;
        if what == "tuple" && !parts.is_empty() && parts.iter().all(is_like_first) {
            _ = writeln!(text, "{:indent$}{name}: {} of {}", "", parts.len(), parts[0].what);
        } else {
            _ = writeln!(text, "{:indent$}{name}: {what}", "");
            parts.iter().for_each(|part| part.print(indent + 2, text));
        }
    }
}

struct Tracer<'a> {
    node: &'a mut Node,
    /// The enums on the way here, by which a type that contains itself is noticed.
    within: &'a [&'static str],
}

impl<'a> Tracer<'a> {
    fn fields(self, what: &str, names: impl IntoIterator<Item: ToString>) -> Parts<'a> {
        Parts { nodes: self.node.note(what, names).iter_mut(), within: self.within }
    }

    fn items(self, what: &str, names: &[&str]) -> Parts<'a> {
        if !self.node.is_known() {
            return self.fields(what, names);
        }
        self.node.copies = vec![self.node.parts.clone(); self.node.choice].concat();
        Parts { nodes: self.node.copies.iter_mut(), within: self.within }
    }

    fn offer<'de, S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        let Tracer { node, within } = self;
        let was_known = node.is_known();
        let value = seed.deserialize(Tracer { node, within });
        if value.is_err() && was_known {
            node.refusals += 1;
            node.choose_anew(node.refusals);
        }
        value
    }
}

macro_rules! leaves {
    ($($method:ident $what:literal $visit:ident($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.node.what = $what.into();
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool "bool" visit_bool(true);
        deserialize_i8 "i8" visit_i8(1);
        deserialize_i16 "i16" visit_i16(1);
        deserialize_i32 "i32" visit_i32(1);
        deserialize_i64 "i64" visit_i64(1);
        deserialize_i128 "i128" visit_i128(1);
        deserialize_u8 "u8" visit_u8(1);
        deserialize_u16 "u16" visit_u16(1);
        deserialize_u32 "u32" visit_u32(1);
        deserialize_u128 "u128" visit_u128(1);
        deserialize_f32 "f32" visit_f32(1.0);
        deserialize_f64 "f64" visit_f64(1.0);
        deserialize_char "char" visit_char('a');
        deserialize_str "string" visit_str("a");
        deserialize_string "string" visit_str("a");
        deserialize_unit "unit" visit_unit();
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.node.what = "u64".into();
        visitor.visit_u64((self.node.choice == 0).into())
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.node.what = "bytes".into();
        // One zero is a lane of no symbols, and many are an encoded value that is empty.
        visitor.visit_bytes(if self.node.choice < 4 { &[0] } else { &[0; 64] })
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        panic!("{} needs a format that describes itself, which postcard is not", self.node.name)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.items("option", &["some"]).next() {
            Some(item) => visitor.visit_some(item),
            None => visitor.visit_none(),
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let value =
            visitor.visit_seq(Tracer { node: self.node, within: self.within }.items("list", &["item"]));
        // Postcard writes the two alike.
        if matches!(&self.node.parts[..], [item] if item.what == "u8") {
            (self.node.what, self.node.parts) = ("bytes".into(), Vec::new());
        }
        value
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.items("map", &["key", "value"]))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields("tuple", 0..len))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields("struct", fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.within.contains(&name) {
            self.node.what = format!("{name} again");
            return visitor.visit_enum(Variant(0, Tracer { node: &mut Node::default(), within: &[] }));
        }
        let variants = self.node.note("enum", variants);
        let index = variants.iter().position(|variant| !variant.is_known()).unwrap_or(0);
        let within = &[self.within, &[name]].concat();
        visitor.visit_enum(Variant(index as u32, Tracer { node: &mut variants[index], within }))
    }
}

struct Parts<'a> {
    nodes: std::slice::IterMut<'a, Node>,
    within: &'a [&'static str],
}

impl<'a> Parts<'a> {
    fn next(&mut self) -> Option<Tracer<'a>> {
        Some(Tracer { node: self.nodes.next()?, within: self.within })
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next().map(|part| part.offer(seed)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.next().expect("a value follows its key"))
    }
}

struct Variant<'a>(u32, Tracer<'a>);

impl<'a, 'de> de::EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Tracer<'a>), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.0))?, self.1))
    }
}

impl<'de> de::VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        de::Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}
