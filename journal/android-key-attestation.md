# Android key attestation

**Problem.** The issuer refused a Keystore chain only if it had the default common name. An app sets another with `setCertificateSubject()`, so under the platform's root one phone became any number of clients, each with a budget of its own. A model tester showed it with two keys of one phone.

**Fix.** A chain in which any certificate has the key description never reaches the verifier of device certificates. It enrols only by Google's rules, under roots that were trusted for Android.

## The client id

| Candidate | Why not |
|---|---|
| The subject | The app chooses it |
| The attestation key | A factory's is shared by a batch of phones, and a provisioned one is replaced regularly |
| `uniqueId` | It rotates every 30 days, and would renew the budget |
| The IMEI | A phone can have two, and a tablet has none |
| Whichever identifiers are attested | The app chooses the subset, and each subset would be a client |
| **Manufacturer and serial number, both required** | Chosen. It needs a system app or a device owner |

## The chain

The first plan was to reuse the OpenSSL verifier. Google's verifier (github.com/android/keyattestation, at 0ec989f0) has 29 files of chains, most recorded from phones, and they refute that:
two have an attestation key whose certificate says `CA:FALSE`, and Google accepts a factory's expired certificates. So each link is verified by itself, and the key description marks where the chain must end.

On those files, with Google's roots, each chain's own challenge and package, and a date within its validity:

| Result | Files |
|---|---|
| Refused only for the missing serial number or manufacturer | 7 |
| Refused for an unlocked bootloader | 15 |
| A software root, a test root, a bad signature, or a missing field | 7 |

None attests a serial number, so only generated chains have enrolled. One of the first seven encodes `deviceLocked` as 1, which strict DER refuses, so the parser takes any non-zero byte.

`cryptography`'s declarative ASN.1 module parses the description, so there is no new dependency. It has no ENUMERATED type, and the authorisation lists gain tags with each release of Android, so those are read as raw TLVs.

## The status list

A file in the issuer's directory would be outdated without anyone noticing, so the issuer downloads the list. Without a copy from the last day it answers 503. Clients renew a day before their tokens expire, so the list can be unreachable for two days before a phone stops.
