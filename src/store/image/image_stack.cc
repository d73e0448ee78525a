#include "store/image/image_stack.h"

#include <algorithm>

#include "store/image/image.h"

namespace cleat {

size_t ImageStack::CountImages(LayerNumber max_number) const {
  return static_cast<size_t>(std::ranges::upper_bound(images_, max_number, {}, &Image::GetNumber) -
                             images_.begin());
}

Image& ImageStack::GetImage(LayerNumber number) const {
  const size_t image_count = CountImages(number);
  CLEAT_CHECK(image_count > 0);
  return *images_[image_count - 1];
}

LayerNumber ImageStack::GetNextNumber(LayerNumber number) const {
  return images_.at(CountImages(number))->GetNumber();
}

Image* ImageStack::FindPageOwner(uint64_t page_index, LayerNumber max_number) const {
  Image& head = GetHead();
  if (head.GetNumber() <= max_number && head.HasPage(page_index)) return &head;
  if (page_index / 64 >= frozen_pages_.size() ||
      (frozen_pages_[page_index / 64] >> page_index % 64 & 1) == 0) {
    return nullptr;
  }
  for (size_t index = CountImages(max_number); index-- > 0;) {
    if (images_[index]->HasPage(page_index)) return images_[index].get();
  }
  return nullptr;
}

size_t ImageStack::CountSharedLayers() const {
  return static_cast<size_t>(
      images_.rend() - std::ranges::find_if(images_.rbegin(), images_.rend(), &Image::IsShared));
}

void ImageStack::PushHead(std::shared_ptr<Image> image) {
  if (!images_.empty()) {
    CLEAT_CHECK(image->GetNumber() > GetHead().GetNumber());
    AddFrozenPages(GetHead());
  }
  images_.push_back(std::move(image));
}

void ImageStack::AddFrozenPages(const Image& image) {
  const std::vector<uint64_t>& pages = image.GetSummary().mapped_pages;
  frozen_pages_.resize(std::max(frozen_pages_.size(), pages.size()));
  for (size_t index = 0; index < pages.size(); ++index) frozen_pages_[index] |= pages[index];
}

std::shared_ptr<Image> ImageStack::RemoveImage(LayerNumber number) {
  const auto position = std::ranges::find(images_, number, &Image::GetNumber);
  CLEAT_CHECK(position != images_.end() && images_.size() > 1);
  std::shared_ptr<Image> image = std::move(*position);
  images_.erase(position);
  return image;
}

}  // namespace cleat
