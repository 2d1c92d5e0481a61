"""A made-up routing table with about the lengths and the nesting of the Internet's, and flows to look up in it."""
import random
from collections.abc import Iterator
from socket import AF_INET, AF_INET6, inet_ntop

#: By the bits of an address: the lengths of prefixes, and how common each is.
LENGTHS = {32: {24: 620, 23: 100, 22: 110, 21: 55, 20: 45, 19: 25, 18: 14, 17: 8, 16: 13, 14: 1, 12: 0.3, 8: 0.02},
           128: {48: 480, 44: 100, 40: 100, 36: 40, 32: 110, 29: 25}}

#: The bits of its addresses, the first of those, and its length.
Prefix = tuple[int, int, int]


def text(width: int, address: int) -> str:
    return inet_ntop(AF_INET if width == 32 else AF_INET6, address.to_bytes(width // 8))


class RoutingTable:
    def __init__(self, prefixes: int, seed: int) -> None:
        self.rng = rng = random.Random(seed)
        self.asn: dict[Prefix, int] = {}
        for width, count in [(32, prefixes * 5 // 6), (128, prefixes)]:
            while len(self.asn) < count:
                for bits in rng.choices(list(LENGTHS[width]), list(LENGTHS[width].values()), k=count - len(self.asn)):
                    address = rng.getrandbits(32) if width == 32 else 0x2a0 << 116 | rng.getrandbits(116)
                    self.asn[width, address >> width - bits << width - bits, bits] = int(75_000 ** rng.random()) * 5
        self.prefixes = list(self.asn)

    def csv(self) -> str:
        return "cidr,bits,asn\n" + "".join(f"{text(width, first)}/{bits},{bits},{asn}\n" for (width, first, bits), asn in self.asn.items())

    def addresses(self, count: int) -> Iterator[tuple[str, list[int]]]:
        """Each with the ASNs of the prefixes that hold it, longest first. One in ten is drawn from all of IPv4."""
        for _ in range(count):
            width, first, bits = self.rng.choice(self.prefixes) if self.rng.random() < 0.9 else (32, 0, 0)
            address = first | self.rng.getrandbits(width - bits)
            holders = (self.asn.get((width, address >> width - bits << width - bits, bits)) for bits in LENGTHS[width])
            yield text(width, address), [asn for asn in holders if asn]
